package dev.vatline.node.diagnosis;

import dev.vatline.kernel.examine.Fact;

/** A fact, and the kernel that has it. */
record Found<T extends Fact>(int kernel, T fact) {}
