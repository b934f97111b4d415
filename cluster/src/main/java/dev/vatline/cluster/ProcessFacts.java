package dev.vatline.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What the JDK does not tell about a process. Linux has it in a file, and other systems through {@code ps}. */
final class ProcessFacts {
    static final boolean LINUX = System.getProperty("os.name").equals("Linux");

    private ProcessFacts() {}

    static boolean isStopped(ProcessHandle process) {
        return fact(process, "State:", "state=").startsWith("T");
    }

    /** Also when no one has collected its exit code, as happens to an orphan in a container. */
    static boolean hasEnded(ProcessHandle process) {
        return !process.isAlive()
                || (LINUX
                        && fact(process, "State:", "").startsWith("Z")
                        && fact(process, "Threads:", "").equals("1"));
    }

    static long residentBytes(ProcessHandle process) {
        return bytes(fact(process, "VmRSS:", "rss="));
    }

    static long peakResidentBytes(ProcessHandle process) {
        return bytes(fact(process, "VmHWM:", "rss="));
    }

    private static long bytes(String size) {
        String kibibytes = size.replace(" kB", "");
        return kibibytes.isEmpty() ? 0 : Long.parseLong(kibibytes) << 10;
    }

    /** What follows a label in one of Linux's files of labelled lines, or nothing. */
    static String labelled(Path file, String label) {
        List<String> lines;
        try {
            lines = Files.readAllLines(file);
        } catch (IOException absent) {
            return "";
        }
        return lines.stream()
                .filter(line -> line.startsWith(label))
                .map(line -> line.substring(label.length()).strip())
                .findFirst()
                .orElse("");
    }

    private static String fact(ProcessHandle process, String label, String column) {
        String pid = Long.toString(process.pid());
        return LINUX
                ? labelled(Path.of("/proc", pid, "status"), label)
                : Tools.run("sh", "-c", "ps -o " + column + " -p " + pid + " || true");
    }
}
