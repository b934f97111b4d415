/** Clients' connections to a node, from their hello to the kernel that has their session. */
package dev.vatline.node.client;
