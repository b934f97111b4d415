package dev.vatline.node.telemetry;

import java.util.List;

/**
 * The authorities that a node is using now.
 *
 * @param vouching those that its own certificate leads to
 * @param problem why it has not taken up files that have changed, or empty
 */
public record TrustReport(List<String> trusted, List<String> vouching, String problem) {
    public static final TrustReport NONE = new TrustReport(List.of(), List.of(), "");
}
