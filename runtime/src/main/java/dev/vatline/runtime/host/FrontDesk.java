package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.values.Packed;
import java.util.List;
import java.util.Optional;

/**
 * What clients and vats can ask of a host. A {@code caller} is the calling vat's deployed program, or empty. The runtime
 * fills it in, since a program never has this interface. It can only narrow what a client's grant allows.
 */
public interface FrontDesk extends Remote {
    /** Why a jar is sent. */
    enum Intent {
        /** As a program's first version. */
        DEPLOY,
        UPGRADE,
        /** As an upgrade that may remove methods, classes and tables. */
        UPGRADE_WITH_REMOVALS
    }

    Remote lookup(String name, String caller);

    Remote create(Order order, boolean mayExist, String caller);

    Promise<List<Directory.Entry>> list(String prefix, String after, int limit, String caller);

    Promise<Void> end(String name, String caller);

    /** The kernel that has the caller's lasting session of this name. The first kernel to be asked gets it. */
    Promise<Integer> claimSession(String name);

    /**
     * Sends a vat a chain of messages, each to the result of the last, unless the caller's holder has used the key within
     * its lifetime. Then the result is that of the first time. It is for callers who have no session to keep their keys.
     *
     * @param fingerprint of the request: a key cannot be used for two that differ
     */
    Promise<Object> callOnce(String key, String fingerprint, String vat, List<Packed> messages);

    /**
     * Checks a jar and stores it. The result comes once every kernel that runs the program has switched to it.
     *
     * @param reach the names of other programs' vats that its vats may use. If empty, they stay as they were.
     */
    Promise<ProgramInfo> deploy(String program, byte[] jar, Intent intent, Optional<List<String>> reach);

    /** Returns to an earlier version: by default, the one that was running before this one. */
    Promise<ProgramInfo> rollBack(String program, Optional<Integer> version);

    Promise<List<ProgramInfo>> programs();
}
