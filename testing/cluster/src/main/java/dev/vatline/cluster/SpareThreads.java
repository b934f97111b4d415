package dev.vatline.cluster;

import dev.vatline.platform.ProcFile;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** How many more threads Linux will give. Each takes a process id, and many systems have only 32,768 of those. */
final class SpareThreads {
    private SpareThreads() {}

    /** Where the files are absent, there is no known limit. */
    static long under(Path root) {
        Path proc = root.resolve("proc");
        long most = LongStream.of(
                        limit(proc.resolve("sys/kernel/pid_max"), ""),
                        limit(proc.resolve("sys/kernel/threads-max"), ""),
                        limit(proc.resolve("self/limits"), "Max processes"))
                .min()
                .orElseThrow();
        // Three averages, then runnable/existing threads, then the latest id.
        long spare = most - number(line(proc.resolve("loadavg")).replaceFirst(".*/", ""), 0);
        // Containers and login sessions are limited by any control group that they are in.
        Path groups = root.resolve("sys/fs/cgroup");
        Path own = groups.resolve(ProcFile.labelled(proc.resolve("self/cgroup"), "0::/"));
        for (Path group = own; group != null && group.startsWith(groups); group = group.getParent()) {
            long used = number(line(group.resolve("pids.current")), 0);
            spare = Math.min(spare, limit(group.resolve("pids.max"), "") - used);
        }
        return Math.max(0, spare);
    }

    private static long limit(Path file, String label) {
        return number(ProcFile.labelled(file, label), Long.MAX_VALUE);
    }

    private static String line(Path file) {
        return ProcFile.labelled(file, "");
    }

    private static long number(String words, long otherwise) {
        String first = words.split(" ", 2)[0];
        return first.matches("[0-9]{1,18}") ? Long.parseLong(first) : otherwise;
    }
}
