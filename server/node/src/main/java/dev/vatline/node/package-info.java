/** One process of a cluster. {@link dev.vatline.node.Node} puts together the packages below this one, and none of them knows of it. */
package dev.vatline.node;
