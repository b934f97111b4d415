/** Explains to an operator what a promise or a vat is waiting for. */
package dev.vatline.node.diagnosis;
