package dev.vatline.runtime;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a client's token allows. The node that checks the token encodes this into the connection's principal, and hosts
 * enforce it.
 *
 * @param holder the principal's name. Each holder has its own session names.
 * @param administer whether it may deploy programs, and create, list and end vats
 * @param names the vats that it may look up: whole names, or prefixes that end in {@code *}
 */
public record Grant(String holder, boolean administer, List<String> names) {
    private static final int VERSION = 1;

    public static Grant everything(String holder) {
        return new Grant(holder, true, List.of("*"));
    }

    public boolean mayLookUp(String name) {
        return matches(names, name);
    }

    /** Whether it allows all that another does. One that can administer does, since it can make any token. */
    public boolean covers(Grant other) {
        return administer || (!other.administer && other.names.stream().allMatch(this::coversPattern));
    }

    /** The rights of both. */
    public Grant with(Grant more) {
        List<String> added =
                more.names.stream().filter(pattern -> !coversPattern(pattern)).toList();
        return new Grant(
                holder,
                administer || more.administer,
                Stream.concat(names.stream(), added.stream()).toList());
    }

    private boolean coversPattern(String pattern) {
        return pattern.endsWith("*")
                ? matches(
                        names.stream().filter(own -> own.endsWith("*")).toList(),
                        pattern.substring(0, pattern.length() - 1))
                : mayLookUp(pattern);
    }

    public String describe() {
        return "holder " + holder + ", names " + names + (administer ? ", may administer" : "");
    }

    /** Whether a name is one of these, or starts with one that ends in {@code *}. */
    public static boolean matches(List<String> patterns, String name) {
        for (String pattern : patterns) {
            boolean matches = pattern.endsWith("*")
                    ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : name.equals(pattern);
            if (matches) {
                return true;
            }
        }
        return false;
    }

    public byte[] encode() {
        return new Encoder()
                .tag(VERSION)
                .text(holder)
                .flag(administer)
                .list(names, (name, out) -> out.text(name))
                .finish();
    }

    public static Grant decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            int version = in.tag();
            if (version != VERSION) {
                throw Decoder.unknown("grant", version);
            }
            return new Grant(in.text(), in.flag(), in.list(Decoder::text));
        });
    }
}
