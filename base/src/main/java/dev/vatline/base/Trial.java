package dev.vatline.base;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Settings that take turns within one run: slack, nap, writing after a sync, lazy hand-offs and smoothing. They are read from a file. */
public final class Trial {
    public static volatile double[] values = {1.75, 1.5, 0, 0, 0};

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
