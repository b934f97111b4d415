/** Deciding each version of the charter, and spreading it to every node. */
package dev.vatline.node.map;
