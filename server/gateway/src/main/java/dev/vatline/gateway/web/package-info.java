/** The HTTP server: routes, tokens and limits. */
package dev.vatline.gateway.web;
