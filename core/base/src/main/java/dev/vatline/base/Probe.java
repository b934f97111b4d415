package dev.vatline.base;

import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;

/** A trial's record of events, and its settings, which take turns. */
public final class Probe {
    private static final String DIR = System.getProperty("probe.dir", "");
    public static final boolean ON = !DIR.isEmpty();
    private static final String[] SETTINGS = System.getProperty("probe.settings", "").split("/", -1);
    private static final int MOST = 4_000_000;
    private static final AtomicInteger NEXT = new AtomicInteger();
    private static final long[] EVENTS = new long[ON ? 0 : 0];
    private static final java.nio.ByteBuffer OUT = open();
    private static final java.util.List<java.util.Map<String, Long>> VALUES = java.util.Arrays.stream(SETTINGS).map(s -> {
        java.util.Map<String, Long> m = new java.util.HashMap<>();
        for (String p : s.split("\\+")) {
            String[] kv = p.split(":");
            m.put(kv[0], kv.length > 1 ? Long.parseLong(kv[1]) : 1);
        }
        return m;
    }).toList();

    private Probe() {}

    private static java.nio.ByteBuffer open() {
        if (!ON) return java.nio.ByteBuffer.allocate(0);
        try (FileChannel f = FileChannel.open(Path.of(DIR, "ev" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            MappedByteBuffer b = f.map(FileChannel.MapMode.READ_WRITE, 0, MOST * 32L);
            b.order(ByteOrder.LITTLE_ENDIAN);
            return b;
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }

    public static long get(String name, long usual) {
        Long v = VALUES.get(VALUES.size() == 1 ? 0 : (int) (System.nanoTime() / 4_000_000_000L % VALUES.size())).get(name);
        return v == null ? usual : v;
    }

    public static volatile int kernel = -1;

    public static void slow(long nanos) {
        long now = System.nanoTime(), in = now % 4_000_000_000L;
        if (in > 1_000_000_000 && in < 2_200_000_000L && now / 4_000_000_000L / SETTINGS.length % 15 == kernel) {
            for (long end = now + Math.min(nanos, 20_000_000) * get("slow", 0) / 100; System.nanoTime() < end; ) {}
        }
    }

    public static void ev(int type, long a, long b) {
        if (ON) {
            int i = NEXT.getAndIncrement();
            if (i < MOST) {
                OUT.putLong(i * 32, type).putLong(i * 32 + 8, a).putLong(i * 32 + 16, b).putLong(i * 32 + 24, System.nanoTime());
            }
        }
    }

    public static long hash(byte[] p) {
        return ON ? ((long) p.length << 32) ^ (java.util.Arrays.hashCode(p) & 0xffffffffL) : 0;
    }
}
