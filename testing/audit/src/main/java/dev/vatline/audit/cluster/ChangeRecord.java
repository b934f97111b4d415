package dev.vatline.audit.cluster;

import dev.vatline.audit.check.LogEvidence;
import dev.vatline.audit.check.LogEvidence.Asked;
import dev.vatline.audit.check.LogEvidence.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** The commands that changed programs, tokens, nodes, the placement or a vat's kernel, named as the audit log names them. */
final class ChangeRecord {
    private static final Map<String, String> ACTIONS = Map.of(
            "deploy", "deploy",
            "upgrade", "upgrade",
            "rollback", "rollback",
            "placement", "placement",
            "vats move", "move",
            "token create", "token create",
            "token revoke", "token revoke",
            "nodes add", "node add",
            "nodes drain", "node drain",
            "nodes replace", "node replace");

    private final List<Asked> asked = new ArrayList<>();

    synchronized void add(List<String> words, boolean hasSucceeded) {
        if (words.getFirst().equals("abandon")) {
            asked.replaceAll(earlier -> new Asked(earlier.change(), false));
        }
        for (int length = 1; length < words.size(); length++) {
            String action = ACTIONS.get(String.join(" ", words.subList(0, length)));
            if (action != null) {
                String subject = words.get(words.contains("--name") ? words.indexOf("--name") + 1 : length);
                asked.add(new Asked(action + " " + subject, hasSucceeded));
            }
        }
    }

    synchronized LogEvidence beside(JsonNode log) {
        List<Entry> entries = log.required("entries")
                .valueStream()
                .filter(entry -> ACTIONS.containsValue(entry.required("action").asString()))
                .map(entry -> new Entry(
                        entry.required("action").asString() + " "
                                + entry.required("subject").asString(),
                        entry.required("who").asString(),
                        entry.required("outcome").asString()))
                .toList();
        return new LogEvidence(List.copyOf(asked), entries);
    }
}
