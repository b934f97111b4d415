/** The commands for certificates and for the local cluster. */
package dev.vatline.cli.cluster;
