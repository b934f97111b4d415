/** Deciding each version of the metadata, and spreading it to every node. */
package dev.vatline.node.map;
