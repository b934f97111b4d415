/** The directory as its callers see it: what a client or a vat asks of its kernel's host. */
package dev.vatline.values.directory;
