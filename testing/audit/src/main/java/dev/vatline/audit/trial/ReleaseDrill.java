package dev.vatline.audit.trial;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.Waiting;
import java.util.List;

/** Changes the releases that nodes run, and records what the manual promises of that. */
public record ReleaseDrill(Stage stage, Faults faults) {
    /** Ends a node with a command of {@code vatline cluster}, and starts it from a release. */
    public void restart(String ending, String name, Launcher release) {
        faults.say(ending + " " + name);
        stage.cluster.control(ending + " " + name);
        start(name, release);
    }

    public void start(String name, Launcher release) {
        faults.say("start " + name + " on " + release.run("--version").strip());
        var _ = release.start(stage.cluster.node(name));
        faults.recover();
        Waiting.sleep(3000);
    }

    public void expectNoRaise(Launcher command, int version, String reason) {
        Launcher.Reply reply = command.ask("cluster-version", "--raise-to", version);
        stage.expect(
                Claim.RELEASE_GUARDS,
                "the exit code, the reason and the version after " + reply,
                List.of(1, true, version - 1),
                List.of(
                        reply.exitCode(),
                        reply.output().contains(reason),
                        stage.cluster.status().required("cluster_version").asInt()));
    }

    /** Leaves the node stopped. */
    public void expectRefused(String name, Launcher release, String advice) {
        Node node = stage.cluster.node(name);
        stage.cluster.control("stop " + name);
        List<String> before = node.dataFiles();
        expectExit(node, release, advice);
        stage.expect(Claim.RELEASE_GUARDS, "the files of a node that was refused", before, node.dataFiles());
    }

    /** With no folder, only its peers can tell it. Leaves the node stopped. */
    public void expectRefusedWhenEmpty(String name, Launcher release, String advice) {
        stage.cluster.control("destroy " + name);
        expectExit(stage.cluster.node(name), release, advice);
    }

    /** The web ports of the later release are clients of that release. */
    public void expectNewForms(boolean areInUse) {
        for (String sender : List.of("peer", "client", "node")) {
            stage.expect(
                    Claim.RELEASE_FORMS,
                    "whether a " + sender + " has sent a new form",
                    areInUse,
                    stage.cluster.members().stream()
                            .anyMatch(node -> node.log().contains("Reading version 8 from a " + sender)));
        }
    }

    private void expectExit(Node node, Launcher release, String advice) {
        faults.say("try " + node.name() + " on " + release.run("--version").strip());
        int logged = node.log().length();
        Process process = release.start(node);
        int exitCode = Waiting.join(process.onExit()).exitValue();
        String words = node.log().substring(logged);
        stage.expect(
                Claim.RELEASE_GUARDS,
                "the exit code, and whether it says what to do in " + words,
                List.of(1, true),
                List.of(exitCode, words.contains(advice)));
    }
}
