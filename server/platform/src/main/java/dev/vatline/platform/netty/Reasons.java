package dev.vatline.platform.netty;

import io.netty.handler.ssl.NotSslRecordException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Says why a connection ended, in words for an operator. */
final class Reasons {
    private static final int MOST_CAUSES = 16;

    /** How Netty's native code begins a message: {@code recvAddress(..) failed with error(-104): }. */
    private static final Pattern SYSTEM_CALL = Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

    private Reasons() {}

    static boolean isBadCertificate(Throwable failure) {
        return causes(failure).stream().anyMatch(CertificateException.class::isInstance);
    }

    static String of(Throwable failure) {
        return switch (causes(failure).getLast()) {
            case CertificateExpiredException _ -> "the other side's certificate has expired";
            case CertificateNotYetValidException _ -> "the other side's certificate is not valid yet; check the clocks";
            // Its message would be a dump of what the peer sent.
            case NotSslRecordException _ -> "the other side does not speak TLS";
            case ClosedChannelException _ -> "closed by the other side";
            case Throwable _
            when isBadCertificate(failure) -> "the other side's certificate is not from this cluster's authority";
            case Throwable root ->
                root.getMessage() == null
                        ? root.toString()
                        : SYSTEM_CALL.matcher(root.getMessage()).replaceFirst("");
        };
    }

    private static List<Throwable> causes(Throwable failure) {
        List<Throwable> causes = new ArrayList<>();
        for (@Nullable Throwable cause = failure;
                cause != null && causes.size() < MOST_CAUSES;
                cause = cause.getCause()) {
            causes.add(cause);
        }
        return causes;
    }
}
