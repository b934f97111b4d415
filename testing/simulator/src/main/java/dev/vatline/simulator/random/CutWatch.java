package dev.vatline.simulator.random;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Observer;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Step;

/** Records whose connections a kernel cuts. It stands between the kernel and the observer that its node gives it. */
record CutWatch(Recorder recorder) {
    Kernel around(Kernel kernel) {
        return Interposed.around(
                Kernel.class, kernel, "observe", arguments -> new Object[] {around((Observer) arguments[0])});
    }

    private Observer around(Observer observer) {
        return Interposed.around(Observer.class, observer, "connectionCut", arguments -> {
            recorder.add(new Step("operator", 0, new Event.Cut((String) arguments[0])));
            return arguments;
        });
    }
}
