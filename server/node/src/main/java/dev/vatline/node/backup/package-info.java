/** Copying a running cluster, and founding another from the copy. */
package dev.vatline.node.backup;
