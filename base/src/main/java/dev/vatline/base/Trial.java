package dev.vatline.base;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Settings that take turns within one run: brief steps, early writes, slices, naps, the busy share and whole naps. They are read from a file. */
public final class Trial {
    public static volatile double[] values = {0, 0, 256, 1.5, 0.7, 0};

    static {
        String file = System.getProperty("trial");
        if (file != null) {
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    try {
                        Thread.sleep(100);
                        values = Arrays.stream(Files.readString(Path.of(file)).strip().split(","))
                                .mapToDouble(Double::parseDouble)
                                .toArray();
                    } catch (Exception notThere) {
                        // The last settings stay.
                    }
                }
            });
        }
    }

    private Trial() {}
}
