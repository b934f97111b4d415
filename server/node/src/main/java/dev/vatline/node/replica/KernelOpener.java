package dev.vatline.node.replica;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.node.warm.ScratchKernels;
import dev.vatline.node.warm.Warmer;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.logging.VatLog;

/**
 * Opens a kernel, with its programs, each time that a replica starts to lead.
 *
 * @param vatLog where those programs log
 * @param culprits the turns that they must not run
 */
public record KernelOpener(VatLog vatLog, Culprits culprits, Warmer warmer, Opening opening) {
    /** It is called on that replica's loop. */
    public interface Opening {
        Kernel open(int id, Rows rows, Settings settings);
    }

    public static KernelOpener of(VatRuntime runtime) {
        return new KernelOpener(
                runtime.log(),
                runtime.culprits(),
                new Warmer(runtime.cache(), ScratchKernels::rehearse),
                (id, rows, settings) -> Kernel.open(id, rows, runtime.programs(settings), settings));
    }

    public Kernel open(int id, Rows rows, Settings settings) {
        return opening.open(id, rows, settings);
    }
}
