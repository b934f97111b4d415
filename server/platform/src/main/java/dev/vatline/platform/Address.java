package dev.vatline.platform;

import io.netty.util.NetUtil;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Where a node listens. */
public record Address(String host, int port) {
    /** Container networks allow underscores. A last label of digits alone is a mistyped IP address. */
    private static final Pattern NAME = Pattern.compile("(?=.{1,254}$)([\\w-]{1,63}\\.)*(?!\\d+\\.?$)[\\w-]{1,63}\\.?");

    /** Reads {@code host:port}, where the host is a name or an IP address. */
    public static Address parse(String text) {
        Address address = ofSaved(text.strip());
        if (NetUtil.createByteArrayFromIpAddressString(address.host) == null
                && !NAME.matcher(address.host).matches()) {
            throw new IllegalArgumentException("\"%s\" is not host:port, since \"%s\" is no host name or IP address"
                    .formatted(text, address.host));
        }
        return address;
    }

    /** Reads what {@link #toString} wrote. An earlier release may have saved any text as the host. */
    public static Address ofSaved(String text) {
        int colon = text.lastIndexOf(':');
        String digits = text.substring(colon + 1);
        int port = digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
        if (colon < 1 || port < 1 || port > 65_535) {
            throw new IllegalArgumentException("\"" + text + "\" is not host:port, with a port from 1 to 65535");
        }
        return new Address(text.substring(0, colon), port);
    }

    /** A node can listen on {@code 0.0.0.0} or {@code ::}, but no other machine can reach it there. */
    public boolean isWildcard() {
        byte[] ip = NetUtil.createByteArrayFromIpAddressString(host);
        return ip != null && Arrays.equals(ip, new byte[ip.length]);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
