/** Operators' requests and their replies, and how a request finds the nodes that can answer it. */
package dev.vatline.node.admin;
