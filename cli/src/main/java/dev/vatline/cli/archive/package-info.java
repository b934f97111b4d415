/**
 * The libraries behind an archive: buckets and encryption. No node loads this package or its jars. A bucket is reached only at the
 * address, and with the credentials, that its file gives.
 */
package dev.vatline.cli.archive;
