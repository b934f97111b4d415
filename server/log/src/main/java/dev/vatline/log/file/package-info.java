/** The log's files. */
package dev.vatline.log.file;
