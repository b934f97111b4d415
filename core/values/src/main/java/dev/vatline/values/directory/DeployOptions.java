package dev.vatline.values.directory;

import java.util.List;

/**
 * What a deployer vouches for, about one jar. A later version inherits none of it. Start from {@link #NONE}.
 *
 * @param trusted whether its code runs without the isolation checks
 * @param adopts whether its program takes over the vats that an earlier release ran from the nodes' class path
 * @param vouched the words of {@code --vouch}, each of which a refusal has given
 */
public record DeployOptions(boolean trusted, boolean adopts, List<String> vouched) {
    public static final DeployOptions NONE = new DeployOptions(false, false, List.of());

    public DeployOptions trusted(boolean isTrusted) {
        return new DeployOptions(isTrusted, adopts, vouched);
    }

    public DeployOptions adopting(boolean isAdopting) {
        return new DeployOptions(trusted, isAdopting, vouched);
    }

    public DeployOptions vouching(List<String> words) {
        return new DeployOptions(trusted, adopts, List.copyOf(words));
    }

    /** For the audit log: each option that is on, after a comma. */
    public String describe() {
        return (trusted ? ", trusted" : "")
                + (adopts ? ", adopting" : "")
                + (vouched.isEmpty() ? "" : ", vouching for " + vouched);
    }
}
