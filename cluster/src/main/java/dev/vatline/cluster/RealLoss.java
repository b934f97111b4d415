package dev.vatline.cluster;

import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.ConditionsFile;
import dev.vatline.platform.inject.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Packet loss by the operating system. A command runs in a network namespace made for it, where nftables drops packets
 * of the connections between regions. No rule is ever set outside such a namespace.
 */
public final class RealLoss {
    /** Holds the identity of the namespace that {@link #run} made. */
    private static final String MARK = "VATLINE_OWN_NETWORK";

    private static final Path OWN_NAMESPACE = Path.of("/proc/self/ns/net");
    private static final int DRAWS = 1_000_000;

    /** Loopback would otherwise carry 64 KiB as one packet. */
    private static final String SET_UP = """
            PATH=$PATH:/usr/sbin:/sbin
            for tool in ip nft; do
              command -v $tool >/dev/null || { echo "vatline: real loss needs $tool (apt install iproute2 nftables)" >&2; exit 1; }
            done
            ip link set lo up mtu 1500 gso_max_segs 1 || exit 1
            %s=$(readlink %s) exec "$@"
            """.formatted(MARK, OWN_NAMESPACE);

    private RealLoss() {}

    /** Runs a command in a new namespace, with this process's input and output, and returns its exit code. */
    public static int run(List<String> command) throws IOException, InterruptedException {
        List<String> whole = new ArrayList<>(List.of("unshare", "--net", "--map-root-user"));
        List<String> trial = new ArrayList<>(whole);
        trial.add("true");
        try {
            Tools.run(trial.toArray(String[]::new));
        } catch (RuntimeException refused) {
            throw new IllegalStateException(
                    "real loss needs Linux, and the right to make a network namespace: " + refused.getMessage(),
                    refused);
        }
        whole.addAll(List.of("sh", "-c", SET_UP, "sh"));
        whole.addAll(command);
        Process process = new ProcessBuilder(whole).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }

    /** Whether this process is in a namespace that {@link #run} made. */
    public static boolean isAvailable() {
        String mark = System.getenv(MARK);
        try {
            return mark != null
                    && mark.equals(Files.readSymbolicLink(OWN_NAMESPACE).toString());
        } catch (IOException notLinux) {
            return false;
        }
    }

    static void apply(Conditions conditions) {
        if (!isAvailable()) {
            throw new IllegalStateException("this cluster has real loss, and can be changed only from its namespace");
        }
        double percent = 0;
        for (Rule rule : conditions.rules()) {
            if (rule.kind() == Rule.Kind.LOSS) {
                if (!rule.from().equals(Rule.ANYONE) || !rule.to().equals(Rule.ELSEWHERE)) {
                    throw new IllegalArgumentException("real loss is the same between all regions, and takes no sides");
                }
                percent = rule.amount();
            }
        }
        long lost = Math.round(percent / 100 * DRAWS);
        StringBuilder script = new StringBuilder("add table ip vatline; flush table ip vatline;"
                + " add chain ip vatline loss { type filter hook input priority 0; }");
        for (String end : lost == 0 ? List.<String>of() : List.of("saddr", "daddr")) {
            script.append("; add rule ip vatline loss ip %s %s numgen random mod %s < %s counter drop"
                    .formatted(end, ConditionsFile.LOSSY_HOST, DRAWS, lost));
        }
        Tools.run("nft", script.toString());
    }
}
