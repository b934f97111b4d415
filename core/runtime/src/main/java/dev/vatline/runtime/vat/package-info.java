/** One turn of a Java object: loading its fields and tables, calling it, and saving what changed. */
package dev.vatline.runtime.vat;
