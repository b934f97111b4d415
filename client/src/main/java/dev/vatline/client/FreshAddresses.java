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

/**
 * Looks a node's name up past the JVM's cache, which would lose a node that has moved for 30 s. An application has usually fixed
 * that time with a lookup of its own, before a client could shorten it, and no public method passes the cache.
 */
record FreshAddresses(MethodHandle resolver) implements Function<String, List<InetAddress>> {
    /** A process that has chosen how long to keep answers gets what it chose. */
    static Function<String, List<InetAddress>> unlessChosen() {
        return HostNames.hasChosenHowLongToKeep() ? HostNames::addressesOf : through("getAddressesFromNameService");
    }

    /** @throws IllegalStateException if this JDK has no such method behind its cache */
    static FreshAddresses through(String method) {
        try {
            var type = MethodType.methodType(InetAddress[].class, String.class);
            return new FreshAddresses(
                    JdkFields.lookupIn(InetAddress.class).findStatic(InetAddress.class, method, type));
        } catch (ReflectiveOperationException laterJdk) {
            throw new IllegalStateException(
                    "the client cannot pass this JDK's cache of host names: start Java with -Dsun.net.inetaddr.ttl=2",
                    laterJdk);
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
