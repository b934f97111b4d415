/** Merges an emptied kernel into another, its heir, so that it can be retired. */
package dev.vatline.kernel.merge;
