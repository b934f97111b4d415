package dev.vatline.platform.netty;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;

/** Looks up nodes' addresses. */
public final class HostNames {
    private static final String KEPT_SECONDS = "networkaddress.cache.ttl";
    private static final String FAILURE_KEPT_SECONDS = "networkaddress.cache.negative.ttl";

    private HostNames() {}

    /**
     * The JDK keeps an answer for 30 s and a failure for 10, so a node that restarts at a new address would be lost for that long.
     * This shortens both, unless the process has chosen how long to keep answers. It has no effect after the process's first lookup.
     */
    public static void keepAnswersBriefly() {
        if (!hasChosenHowLongToKeep()) {
            Security.setProperty(KEPT_SECONDS, "2");
            Security.setProperty(FAILURE_KEPT_SECONDS, "2");
        }
    }

    public static boolean hasChosenHowLongToKeep() {
        return Security.getProperty(KEPT_SECONDS) != null || System.getProperty("sun.net.inetaddr.ttl") != null;
    }

    /** It blocks, unless the host is an address. */
    public static List<InetAddress> addressesOf(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }
}
