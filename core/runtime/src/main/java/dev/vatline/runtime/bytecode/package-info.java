/** Reads facts out of bytecode: what an instruction does to the stack, and how constructors set fields. */
package dev.vatline.runtime.bytecode;
