package dev.vatline.node.telemetry;

import java.util.Objects;

/** The release that this process runs. */
public final class Version {
    public static final String NAME =
            Objects.requireNonNullElse(Version.class.getPackage().getImplementationVersion(), "unpackaged");

    private Version() {}
}
