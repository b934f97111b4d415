package dev.vatline.node.admin;

import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Role;

/** Who may make each of an operator's requests. One that is not listed needs an administrator. */
public final class RequiredRoles {
    private RequiredRoles() {}

    public static Role of(AdminRequest request) {
        return switch (request) {
            case AdminRequest.Status _,
                    AdminRequest.Examine _,
                    AdminRequest.Scan _,
                    AdminRequest.ResumeScan _,
                    AdminRequest.ReadCharter _,
                    AdminRequest.ReadEntries _,
                    AdminRequest.ReadCopies _,
                    AdminRequest.ListTokens _,
                    AdminRequest.ListTraces _,
                    AdminRequest.ReadTrace _,
                    AdminRequest.OutlineTraces _,
                    AdminRequest.ReadLogs _,
                    AdminRequest.Sample _,
                    AdminRequest.Sound _,
                    AdminRequest.Echo _ -> Role.OBSERVE;
            case AdminRequest.Decide _,
                    AdminRequest.Break _,
                    AdminRequest.Copy _,
                    AdminRequest.ResumeCopy _,
                    AdminRequest.Archived _,
                    AdminRequest.OverrideGate _ -> Role.OPERATE;
            case AdminRequest.Amend(MetadataChange amendment) -> of(amendment);
            default -> Role.ADMINISTER;
        };
    }

    private static Role of(MetadataChange amendment) {
        return switch (amendment) {
            case MetadataChange.Add _,
                    MetadataChange.Zone _,
                    MetadataChange.Accept _,
                    MetadataChange.Drain _,
                    MetadataChange.Replace _,
                    MetadataChange.Retire _,
                    MetadataChange.Keep _,
                    MetadataChange.Place _,
                    MetadataChange.Replicate _,
                    MetadataChange.Expel _,
                    MetadataChange.Limit _,
                    MetadataChange.Pause _,
                    MetadataChange.Raise _ -> Role.OPERATE;
            default -> Role.ADMINISTER;
        };
    }

    /** Whether a node takes it even while it cannot know which tokens have been revoked. These are needed to mend that. */
    public static boolean isTakenAlone(AdminRequest request) {
        return request instanceof AdminRequest.Status
                || request instanceof AdminRequest.OverrideGate
                || request instanceof AdminRequest.Deny;
    }
}
