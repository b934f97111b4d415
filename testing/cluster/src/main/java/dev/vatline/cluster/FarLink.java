package dev.vatline.cluster;

import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.ConditionsFile;
import dev.vatline.platform.inject.Injection;
import dev.vatline.platform.inject.Rule.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The distance between regions, for {@link RealLoss}. It runs in a new network namespace, and routes one address to
 * itself. Each packet is dropped or delayed, and handed back with its two addresses swapped: so a connection to that
 * address reaches loopback, and the answers come back the same way. Swapping changes no checksum.
 */
public final class FarLink {
    private static final String DEVICE = "far";
    private static final int SOURCE_OFFSET = 12;
    private static final int DESTINATION_OFFSET = 16;
    private static final int HEADER_BYTES = 20;
    private static final int MOST_PACKETS_UNDER_WAY = 100_000;

    private static final String ROUTES = """
            set -e
            PATH=$PATH:/usr/sbin:/sbin
            ip link set lo up
            ip route delete local 127.0.0.0/8 dev lo table local
            echo 1 >/proc/sys/net/ipv4/conf/%1$s/route_localnet
            ip link set %1$s up txqueuelen 20000
            ip route add %2$s dev %1$s src %3$s
            """.formatted(DEVICE, ConditionsFile.FAR_HOST, Ports.HOST);

    private FarLink() {}

    /** Runs its arguments as a command, and lasts as long as that does. */
    public static void main(String[] command) throws InterruptedException {
        try {
            System.exit(run(command));
        } catch (IOException | RuntimeException failure) {
            System.err.println("vatline: " + failure.getMessage());
            System.exit(1);
        }
    }

    private static int run(String[] command) throws IOException, InterruptedException {
        if (Tools.run("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin ip -o link show up")
                .contains(":")) {
            throw new IllegalStateException("the far link runs only in a new network namespace");
        }
        var tunnel = new Tunnel(DEVICE);
        Tools.run("sh", "-c", ROUTES);
        Path file = Files.createTempFile("vatline-far-link", "");
        file.toFile().deleteOnExit();
        new ConditionsFile(Map.of(), Conditions.NONE, true).write(file);
        var injection = new Injection(file, DEVICE, DEVICE);
        Thread.ofPlatform().name("far-link").daemon().start(() -> relay(tunnel, injection));

        var builder = new ProcessBuilder(command).inheritIO();
        builder.environment().put(RealLoss.CONDITIONS_VARIABLE, file.toString());
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A write cannot fail.
    private static void relay(Tunnel tunnel, Injection injection) {
        var random = new SplittableRandom();
        var underWay = new ScheduledThreadPoolExecutor(1);
        while (true) {
            byte[] packet = tunnel.read();
            Conditions conditions = injection.conditions();
            if (packet.length >= HEADER_BYTES
                    && packet[0] >> 4 == 4
                    && random.nextDouble(100) >= conditions.betweenRegions(Kind.LOSS)
                    && underWay.getQueue().size() < MOST_PACKETS_UNDER_WAY) {
                ByteBuffer header = ByteBuffer.wrap(packet);
                int source = header.getInt(SOURCE_OFFSET);
                header.putInt(SOURCE_OFFSET, header.getInt(DESTINATION_OFFSET)).putInt(DESTINATION_OFFSET, source);
                double millis = conditions.betweenRegions(Kind.DELAY)
                        + random.nextDouble() * conditions.betweenRegions(Kind.JITTER);
                underWay.schedule(() -> tunnel.write(packet), Math.round(millis * 1e6), TimeUnit.NANOSECONDS);
            }
        }
    }
}
