package dev.vatline.simulator.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What Jazzer calls. The script {@code simulator/fuzz} runs it. */
public final class Fuzzer {
    private static final Target TARGET = Target.named(System.getProperty("target"));

    private Fuzzer() {}

    /** Writes the seeds into a folder. */
    static void main(String[] arguments) throws IOException {
        List<byte[]> seeds = TARGET.seeds();
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(Path.of(arguments[0], "seed-" + i), seeds.get(i));
        }
    }

    /** Has the target made and its classes loaded before Jazzer starts to time inputs. */
    public static void fuzzerInitialize() {
        TARGET.run(TARGET.seeds().getLast());
    }

    public static void fuzzerTestOneInput(byte[] input) {
        TARGET.run(input);
    }
}
