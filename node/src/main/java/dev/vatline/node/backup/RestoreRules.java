package dev.vatline.node.backup;

import dev.vatline.node.access.Token;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Origin;
import dev.vatline.node.charter.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a configuration that would found a cluster which is less safe than the one that was backed up. A configuration
 * says how its cluster began, so one that was kept knows nothing of what has been changed since.
 *
 * @param allowsRegion whether the operator has agreed to give up a spread placement
 */
public record RestoreRules(Manifest manifest, boolean allowsRegion) {
    /** Throws unless a node with this first charter and this origin may be restored. */
    public void check(String node, Charter founding, @Nullable Origin origin) {
        if (origin == null
                || origin.attempt() == Origin.NO_ATTEMPT
                || !origin.equals(manifest.origin().inAttempt(origin.attempt()))) {
            throw new BackupException("the configuration of " + node + " is not for this backup. Run `vatline restore"
                    + " --check` once, and put the line that it prints under [cluster] on every node");
        }
        checkToken(node, founding.tokens().getFirst(), origin);
        if (!allowsRegion
                && founding.layout().replicas() > 1
                && founding.layout().placement() == Placement.REGION
                && manifest.charter().layout().placement() != Placement.REGION) {
            throw new BackupException("the backup is of a cluster whose placement was spread, and the configuration of "
                    + node + " has \"region\", with which " + Placement.REGION.terms()
                    + ". Set placement = \"spread\" on every node, or add --allow-region-placement");
        }
    }

    /** A backup keeps no revoked token, so one that it lacks is taken only if it is known to be new. */
    private void checkToken(String node, Token admin, Origin origin) {
        boolean couldAdminister = manifest.charter().tokens().stream()
                .anyMatch(token ->
                        token.digest().equals(admin.digest()) && token.grant().administer());
        if (!couldAdminister && !origin.equals(origin.withNewToken(admin.digest()))) {
            throw new BackupException("the admin_token_sha256 of " + node + " is of a token that could not administer"
                    + " the old cluster, so it may have been revoked. Run `vatline restore --check --new-token FILE`"
                    + " once, and put both lines that it prints under [cluster] on every node");
        }
    }
}
