/** All that a vat's program sees. */
package dev.vatline.api;
