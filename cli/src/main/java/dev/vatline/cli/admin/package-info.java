/** The commands that run a node, and that inspect or change a cluster. */
package dev.vatline.cli.admin;
