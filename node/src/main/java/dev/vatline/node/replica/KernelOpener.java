package dev.vatline.node.replica;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;

/** Opens a kernel, with its programs, each time that a replica starts to lead. It is called on that replica's loop. */
public interface KernelOpener {
    Kernel open(int id, Rows rows, Settings settings);
}
