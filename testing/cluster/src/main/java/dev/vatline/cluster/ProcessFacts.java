package dev.vatline.cluster;

import dev.vatline.platform.ProcFile;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the JDK does not tell about a process. Linux has it in a file, and other systems through {@code ps}. */
final class ProcessFacts {
    static final boolean LINUX = System.getProperty("os.name").equals("Linux");

    private ProcessFacts() {}

    /** Empty if the process has ended. On Linux the JDK gives only the first 4 KiB, which a class path can fill. */
    static String commandLine(ProcessHandle process) {
        if (!LINUX) {
            return process.info().commandLine().orElse("");
        }
        try {
            byte[] arguments = Files.readAllBytes(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
            return new String(arguments, Charset.forName(System.getProperty("native.encoding")))
                    .replace('\0', ' ')
                    .strip();
        } catch (IOException ended) {
            return "";
        }
    }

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
        return ProcFile.bytes(fact(process, "VmRSS:", "rss="));
    }

    static long peakResidentBytes(ProcessHandle process) {
        return ProcFile.bytes(fact(process, "VmHWM:", "rss="));
    }

    /** Pages that several processes map are divided among them. Outside Linux, all count. */
    static long proportionalBytes(ProcessHandle process) {
        return LINUX
                ? ProcFile.bytes(
                        ProcFile.labelled(Path.of("/proc", Long.toString(process.pid()), "smaps_rollup"), "Pss:"))
                : residentBytes(process);
    }

    private static String fact(ProcessHandle process, String label, String column) {
        String pid = Long.toString(process.pid());
        return LINUX
                ? ProcFile.labelled(Path.of("/proc", pid, "status"), label)
                : Tools.run("sh", "-c", "ps -o " + column + " -p " + pid + " || true");
    }
}
