package dev.vatline.cli.demo;

/** The time since a moment. */
record Stopwatch(long startNanos) {
    static Stopwatch start() {
        return new Stopwatch(System.nanoTime());
    }

    double millis() {
        return (System.nanoTime() - startNanos) / 1e6;
    }

    double seconds() {
        return millis() / 1e3;
    }
}
