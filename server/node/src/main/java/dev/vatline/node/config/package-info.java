/** A node's configuration file. */
package dev.vatline.node.config;
