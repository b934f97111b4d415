package dev.vatline.values.directory;

/**
 * What a deployer vouches for, about one jar. A later version inherits none of it. Start from {@link #NONE}.
 *
 * @param trusted whether its code runs without the isolation checks
 * @param adopts whether its program takes over the vats that an earlier release ran from the nodes' class path
 */
public record DeployOptions(boolean trusted, boolean adopts) {
    public static final DeployOptions NONE = new DeployOptions(false, false);

    public DeployOptions trusted(boolean isTrusted) {
        return new DeployOptions(isTrusted, adopts);
    }

    public DeployOptions adopting(boolean isAdopting) {
        return new DeployOptions(trusted, isAdopting);
    }

    /** For the audit log: each option that is on, after a comma. */
    public String describe() {
        return (trusted ? ", trusted" : "") + (adopts ? ", adopting" : "");
    }
}
