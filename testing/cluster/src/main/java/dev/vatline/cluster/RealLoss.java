package dev.vatline.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Delay and loss that TCP itself sees. A command runs in a network namespace made for it, where the packets between
 * regions pass through a {@link FarLink}. Nothing outside that namespace is changed.
 */
public final class RealLoss {
    /** Names the file from which the far link takes its conditions. */
    static final String CONDITIONS_VARIABLE = "VATLINE_FAR_LINK";

    private RealLoss() {}

    /** Runs a command in a new namespace, with this process's input and output, and returns its exit code. */
    public static int run(List<String> command) throws IOException, InterruptedException {
        try {
            Tools.run(inNewNamespace("true").toArray(String[]::new));
        } catch (RuntimeException refused) {
            throw new IllegalStateException(
                    "real loss needs Linux, and the right to make a network namespace: " + refused.getMessage(),
                    refused);
        }
        List<String> whole = inNewNamespace(
                NodeJvm.java(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-Xmn16m",
                "-cp",
                System.getProperty("java.class.path"),
                FarLink.class.getName());
        whole.addAll(command);
        Process process = new ProcessBuilder(whole).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }

    /** Whether this process is in a namespace that {@link #run} made. */
    public static boolean isAvailable() {
        return System.getenv(CONDITIONS_VARIABLE) != null;
    }

    static Path farLinkConditions() {
        if (!isAvailable()) {
            throw new IllegalStateException("this cluster has real loss, and can be changed only from its namespace");
        }
        return Path.of(System.getenv(CONDITIONS_VARIABLE));
    }

    private static List<String> inNewNamespace(String... command) {
        List<String> whole = new ArrayList<>(List.of("unshare", "--net", "--map-root-user"));
        whole.addAll(List.of(command));
        return whole;
    }
}
