package dev.vatline.cli.programs;

import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** Points other programs at the local cluster. The token itself is never printed. */
@Command(name = "env", description = "Print the settings that reach the local cluster. Use: eval \"$(vatline env)\"")
public final class EnvCommand implements Callable<Integer> {
    @Override
    public Integer call() {
        if (!LocalCluster.existsIn(Folders.lastingCluster())) {
            throw new IllegalStateException("there is no local cluster; start one with 'vatline cluster up'");
        }
        try (LocalCluster cluster = LocalCluster.open(Folders.lastingCluster())) {
            ClientOptions options = cluster.operatorOptions();
            String addresses =
                    options.addresses().stream().map(Object::toString).collect(Collectors.joining(","));
            System.out.println("export VATLINE_CONNECT=" + quote(addresses));
            System.out.println("export VATLINE_WEB="
                    + quote(cluster.nodes().getFirst().web().toString()));
            System.out.println("export VATLINE_AUTHORITY=" + quote(String.valueOf(options.authority())));
            System.out.println(
                    "export VATLINE_TOKEN=\"$(cat " + quote(cluster.tokenFile().toString()) + ")\"");
        }
        return 0;
    }

    private static String quote(String text) {
        return "'" + text.replace("'", "'\\''") + "'";
    }
}
