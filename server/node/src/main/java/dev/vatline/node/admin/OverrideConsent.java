package dev.vatline.node.admin;

import java.util.List;

/**
 * What an operator knows or accepts, beyond what the nodes can say.
 *
 * @param destroyed the names of nodes whose earlier disks are gone for good. Their empty replacements count.
 */
public record OverrideConsent(List<String> destroyed, boolean acceptsDataLoss) {
    public static final OverrideConsent NONE = new OverrideConsent(List.of(), false);
    public static final OverrideConsent TO_LOSS = new OverrideConsent(List.of(), true);
}
