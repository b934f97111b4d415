package dev.vatline.audit.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

    /** Both at once. */
    public Fault and(Fault other) {
        return new Fault(name + " and " + other.name, inTurn(inflict, other.inflict), inTurn(mend, other.mend));
    }

    private static Runnable inTurn(Runnable first, Runnable second) {
        return () -> {
            first.run();
            second.run();
        };
    }

    /** Kills a founder at once, where a command would first take a second to start. */
    public static Fault suddenKill(Cluster cluster, String name) {
        Runnable inflict = () -> cluster.node(name).process().orElseThrow().destroyForcibly();
        return new Fault("kill " + name, inflict, () -> cluster.control("restart " + name));
    }

    /** The node is killed, and comes back with its disk as it was two seconds earlier. */
    public static Fault oldDisk(Cluster cluster, String name) {
        Runnable inflict = () -> {
            OldDisks old = OldDisks.copy(cluster, List.of(name));
            Waiting.sleep(2000);
            old.putBack();
        };
        return new Fault("old disk " + name, inflict, () -> cluster.control("restart " + name));
    }

    /** The nodes restart as if their volumes were not mounted. The real folders then hide whatever they wrote. */
    public static Fault unmounted(Cluster cluster, List<String> names) {
        String all = String.join(" ", names);
        List<Path> folders =
                names.stream().map(name -> cluster.node(name).data()).toList();
        Runnable inflict = () -> {
            cluster.control("kill " + all);
            folders.forEach(data -> Disk.move(data, data.resolveSibling("unmounted")));
            cluster.control("restart " + all);
        };
        Runnable mend = () -> {
            cluster.control("destroy " + all);
            folders.forEach(data -> Disk.move(data.resolveSibling("unmounted"), data));
            cluster.control("restart " + all);
        };
        return new Fault("unmount " + all, inflict, mend);
    }

    /** The node restarts with its clock off by an offset such as {@code +1h}. */
    public static Fault wrongClock(Cluster cluster, String name, String offset) {
        Runnable inflict = () -> {
            // Run under faketime itself, the command would not return until the node had ended.
            String library = Launcher.finish(
                            new ProcessBuilder("faketime", "-m", "-f", offset, "printenv", "LD_PRELOAD"))
                    .output()
                    .strip();
            ProcessBuilder restart = cluster.launcher.command("cluster", "restart", name);
            restart.environment()
                    .putAll(Map.of(
                            "LD_PRELOAD",
                            library,
                            "FAKETIME",
                            offset,
                            "FAKETIME_DONT_FAKE_MONOTONIC",
                            "1",
                            "FAKETIME_FORCE_MONOTONIC_FIX",
                            "0"));
            cluster.control("kill " + name);
            Launcher.succeed(restart);
        };
        return new Fault("clock of " + name + " " + offset, inflict, () -> cluster.control("restart " + name));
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
