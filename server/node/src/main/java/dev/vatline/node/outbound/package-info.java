/** HTTP as a node speaks it to the outside, for services and spans. Nothing here sends a request twice by itself. */
package dev.vatline.node.outbound;
