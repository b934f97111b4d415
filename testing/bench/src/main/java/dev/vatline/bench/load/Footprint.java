package dev.vatline.bench.load;

import dev.vatline.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/**
 * What a node takes up.
 *
 * @param heapBytes live objects, after a full collection
 */
public record Footprint(long heapBytes, long residentBytes, long diskBytes) {
    /** With these the heap has a fixed size and is touched from the start, so resident memory grows only off it. */
    public static List<String> javaOptions(int heapMebibytes) {
        return List.of("-Xms" + heapMebibytes + "m", "-XX:+AlwaysPreTouch");
    }

    public static Footprint of(LocalNode node) {
        return new Footprint(liveHeapBytes(node.process().orElseThrow()), node.residentBytes(), Nodes.diskBytes(node));
    }

    /** The last line of a class histogram is "Total INSTANCES BYTES". */
    private static long liveHeapBytes(ProcessHandle process) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try (var output = new ProcessBuilder(jcmd, Long.toString(process.pid()), "GC.class_histogram")
                .redirectErrorStream(true)
                .start()
                .inputReader()) {
            String last = output.lines().reduce("", (earlier, line) -> line.isBlank() ? earlier : line);
            if (!last.startsWith("Total")) {
                throw new IllegalStateException("jcmd could not measure the node's heap: " + last);
            }
            return Long.parseLong(last.substring(last.lastIndexOf(' ') + 1));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
