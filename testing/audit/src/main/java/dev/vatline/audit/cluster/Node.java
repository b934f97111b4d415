package dev.vatline.audit.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** One node of a cluster, with the folder that has its configuration, log and data. */
public record Node(String name, String region, String address, String web, Path folder) {
    /** Its process, if it is running. */
    public Optional<ProcessHandle> process() {
        return Disk.readIfThere(folder.resolve("pid"))
                .flatMap(text -> text.lines().findFirst())
                .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid.strip())));
    }

    public String log() {
        return Disk.read(folder.resolve("node.log"));
    }

    /** The name, size and time of each of its data files. */
    public List<String> dataFiles() {
        return Disk.files(data()).stream()
                .map(Path::toFile)
                .map(file -> file + " " + file.length() + " " + file.lastModified())
                .toList();
    }

    Path configuration() {
        return folder.resolve("node.toml");
    }

    Path data() {
        return folder.resolve("data");
    }
}
