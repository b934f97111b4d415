package dev.vatline.platform.inject;

import dev.vatline.platform.Address;
import dev.vatline.platform.Io;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The file through which a running cluster's conditions are changed.
 *
 * <pre>
 * vatline conditions 1
 * node east-1 east 127.0.0.1:21001
 * delay any elsewhere 40
 * </pre>
 *
 * @param nodes who listens where; an address that is not here gets no conditions
 * @param realLoss connections between regions go through {@link #FAR_HOST}, which delays and drops real packets, so
 *     the rules for all regions are not applied a second time
 */
public record ConditionsFile(Map<Address, Party> nodes, Conditions conditions, boolean realLoss) {
    /** With real loss, an address that leads back to loopback, the long way. */
    public static final String FAR_HOST = "127.0.0.2";

    private static final String HEADER = "vatline conditions 1";
    private static final String REAL_LOSS = "real-loss";

    public static ConditionsFile read(Path file) {
        List<String> lines = Io.call(
                file,
                "read the conditions in",
                () -> Files.readString(file).replace("\uFEFF", "").lines().toList());
        if (lines.isEmpty() || !lines.getFirst().strip().equals(HEADER)) {
            throw new IllegalArgumentException(file + " does not start with \"" + HEADER + "\"");
        }
        Map<Address, Party> nodes = new LinkedHashMap<>();
        List<Rule> rules = new ArrayList<>();
        boolean realLoss = false;
        for (int index = 1; index < lines.size(); index++) {
            String line = lines.get(index).strip();
            String[] words = line.split("\\s+", -1);
            try {
                if (line.equals(REAL_LOSS)) {
                    realLoss = true;
                } else if (words.length == 4 && words[0].equals("node")) {
                    nodes.put(Address.parse(words[3]), new Party(words[1], words[2]));
                } else if (words.length == 4) {
                    Rule.Kind kind = Rule.Kind.valueOf(words[0].toUpperCase(Locale.ROOT));
                    rules.add(new Rule(kind, words[1], words[2], Double.parseDouble(words[3])));
                } else if (!line.isEmpty() && !line.startsWith("#")) {
                    throw new IllegalArgumentException("expected four words");
                }
            } catch (IllegalArgumentException mistake) {
                throw new IllegalArgumentException(
                        file + ", line " + (index + 1) + ": " + mistake.getMessage(), mistake);
            }
        }
        return new ConditionsFile(nodes, new Conditions(rules), realLoss);
    }

    PathConditions route(Party sender, Party receiver) {
        List<Rule> modelled = conditions.rules().stream()
                .filter(rule -> !realLoss || !rule.isDistance())
                .toList();
        return new Conditions(modelled).route(sender, receiver);
    }

    /** Replaces the file in one step, and returns when every process that uses it obeys the new one. */
    public void write(Path file) throws IOException, InterruptedException {
        List<String> lines = new ArrayList<>(List.of(HEADER));
        if (realLoss) {
            lines.add(REAL_LOSS);
        }
        nodes.forEach((address, node) -> lines.add("node " + node.name() + " " + node.region() + " " + address));
        conditions.rules().forEach(rule -> lines.add(rule.toString()));
        Path draft = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), "conditions", ".part");
        Files.write(draft, lines);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Thread.sleep(Injection.STALE_MILLIS + 1);
    }
}
