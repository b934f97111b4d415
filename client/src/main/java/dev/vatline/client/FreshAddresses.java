package dev.vatline.client;

import dev.vatline.platform.netty.HostNames;
import dev.vatline.values.JdkFields;
import io.netty.util.NetUtil;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.UndeclaredThrowableException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Looks a node's name up past the JVM's cache, which would lose a node that has moved for 30 s. An application has usually fixed
 * that time with a lookup of its own, before a client could shorten it, and no public method passes the cache.
 */
record FreshAddresses(MethodHandle resolver) implements Function<String, List<InetAddress>> {
    /** It uses the cache after all if the process has chosen how long to keep answers. */
    static Function<String, List<InetAddress>> unlessChosen() {
        if (HostNames.hasChosenHowLongToKeep()) {
            return HostNames::addressesOf;
        }
        try {
            var type = MethodType.methodType(InetAddress[].class, String.class);
            return new FreshAddresses(JdkFields.lookupIn(InetAddress.class)
                    .findStatic(InetAddress.class, "getAddressesFromNameService", type));
        } catch (ReflectiveOperationException laterJdk) {
            LoggerFactory.getLogger(FreshAddresses.class)
                    .warn(
                            "To follow a node to a new address at once on this JDK, start Java with -Dsun.net.inetaddr.ttl=2");
            return HostNames::addressesOf;
        }
    }

    @Override
    public List<InetAddress> apply(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return HostNames.addressesOf(host);
        }
        try {
            return List.of((InetAddress[]) resolver.invokeExact(host));
        } catch (UnknownHostException _) {
            return List.of();
        } catch (RuntimeException | Error error) {
            throw error;
        } catch (Throwable error) {
            throw new UndeclaredThrowableException(error);
        }
    }
}
