/** The workers with which a node posts services' calls to their HTTP addresses. */
package dev.vatline.gateway.post;
