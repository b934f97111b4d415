/**
 * Reads facts out of bytecode: what an instruction does to the stack, and how constructors set fields.
 *
 * <p>Always true here: a class is read as bytes. None of its code runs here.
 */
package dev.vatline.runtime.bytecode;
