package dev.vatline.simulator.fuzz;

import java.util.List;

/** Code that reads bytes which it cannot trust. */
interface Target {
    List<String> NAMES = List.of("envelope", "value", "log-record", "log-file", "frame", "session", "across");

    static Target named(String name) {
        return switch (name) {
            case "envelope" -> Decoders.envelopes();
            case "value" -> new ValueTarget();
            case "log-record" -> Decoders.logRecords();
            case "log-file" -> new LogFileTarget();
            case "frame" -> new KernelTarget(false);
            case "session" -> new KernelTarget(true);
            case "across" -> new AcrossTarget();
            default -> throw new IllegalArgumentException("the targets are " + NAMES);
        };
    }

    /** Sound inputs, for a fuzzer to start from. */
    List<byte[]> seeds();

    /** Returns whether the input was taken rather than refused. Whatever this throws is a finding. */
    boolean run(byte[] input);
}
