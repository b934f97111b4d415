/** Tokens, and what they allow. */
package dev.vatline.node.access;
