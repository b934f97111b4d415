/** The metadata: the cluster's map and tokens, and how the first is made. */
package dev.vatline.node.metadata;
