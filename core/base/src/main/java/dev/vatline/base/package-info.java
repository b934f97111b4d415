/** Bytes, rows, names and limits: what every other module needs. */
package dev.vatline.base;
