/** Small files that a node keeps beside its replicas. */
package dev.vatline.node.file;
