/** What a node's web port serves. */
package dev.vatline.gateway;
