/** Writes each payment to an SQL database exactly once, through an object that a client publishes. */
package dev.vatline.examples.archive;
