package dev.vatline.audit.cluster;

import java.nio.file.Path;
import java.util.Random;

/** One way to break a cluster, and how to mend it. */
public record Fault(String name, Runnable inflict, Runnable mend) {
    /** Takes a command of {@code vatline cluster}, such as {@code kill eu-1}, and finds the one that undoes it. */
    public static Fault of(Cluster cluster, String command) {
        String[] words = command.split(" ", 2);
        String cure = switch (words[0]) {
            case "kill", "stop", "destroy" -> "restart " + words[1];
            case "pause" -> "resume " + words[1];
            case "partition" -> "heal";
            default -> throw new IllegalArgumentException(command);
        };
        return new Fault(command, () -> cluster.control(command), () -> cluster.control(cure));
    }

    /** Kills a founder at once, where a command would first take a second to start. */
    public static Fault suddenKill(Cluster cluster, String name) {
        Runnable inflict = () -> cluster.node(name).process().orElseThrow().destroyForcibly();
        return new Fault("kill " + name, inflict, () -> cluster.control("restart " + name));
    }

    /** The node is killed, and comes back with its disk as it was two seconds earlier. */
    public static Fault oldDisk(Cluster cluster, String name) {
        Path data = cluster.node(name).data();
        Path old = data.resolveSibling("old-data");
        Runnable inflict = () -> {
            cluster.control("pause " + name);
            Disk.copy(data, old);
            cluster.control("resume " + name);
            Waiting.sleep(2000);
            cluster.control("destroy " + name);
            Disk.copy(old, data);
            Disk.delete(old);
        };
        return new Fault("old disk " + name, inflict, () -> cluster.control("restart " + name));
    }

    /** The node is killed, and one bit on its disk is flipped. */
    public static Fault damage(Cluster cluster, String name, Random random) {
        Runnable inflict = () -> {
            cluster.control("kill " + name);
            System.out.println("damaged " + Disk.damage(cluster.node(name).data(), random));
        };
        return new Fault("damage " + name, inflict, () -> cluster.control("restart " + name));
    }
}
