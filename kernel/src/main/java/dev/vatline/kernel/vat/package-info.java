/** A vat's saved objects, inbox and continuations, and the running of one turn on them. */
package dev.vatline.kernel.vat;
