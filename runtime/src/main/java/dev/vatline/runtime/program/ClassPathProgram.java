package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.Code;

/**
 * The programs on a node's class path. They are trusted, so they are not checked, but they are metered as deployed ones
 * are. They can have static state, which a turn that is aborted may leave half changed, half initialized or full of its
 * data. So such a turn also discards their classes, as a restart of the node would.
 */
public final class ClassPathProgram extends MeteredCode {
    private record Classes(ClassPathLoader loader, Code code) {
        Classes(ClassPathLoader loader) {
            this(loader, Code.of(loader));
        }
    }

    private volatile Classes classes;

    public ClassPathProgram(ClassLoader classPath) {
        super(TurnBudget.CLASS_PATH);
        classes = new Classes(new ClassPathLoader(classPath));
    }

    @Override
    public Class<?> durableClass(String savedName) {
        return classes.code.durableClass(savedName);
    }

    @Override
    public void endBudget() {
        super.endBudget();
        if (Meter.current().isAborted()) {
            classes = new Classes(classes.loader.afresh());
        }
    }
}
