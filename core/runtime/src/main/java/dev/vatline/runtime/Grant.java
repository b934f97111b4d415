package dev.vatline.runtime;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.values.PlainValues;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import dev.vatline.values.service.LaneName;
import dev.vatline.values.service.TimedCall;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client's token allows. The node that checks the token encodes this into the connection's principal, and hosts
 * enforce it.
 *
 * @param holder the principal's name. Each holder has its own session names.
 * @param names the vats that it may look up: whole names, or prefixes that end in {@code *}
 * @param methods those that it may call, on any object, in the same form
 * @param keyShards those that have its keys of POSTs, unless all shards do. They are fixed when the holder is first made, so that
 *     a key never has two homes. From cluster version 6 on.
 */
public record Grant(
        String holder, List<Role> roles, List<String> names, List<String> methods, Optional<List<Integer>> keyShards) {
    public static final List<String> ALL = List.of("*");

    /** A regular expression for one of the patterns that {@link #matches} takes. */
    public static final String NAME_OR_PREFIX = "[^*\\p{Cc}]{1,200}\\*?|\\*";

    /** Starts a name or a pattern of services that may be served. No other pattern gives that right. */
    public static final String SERVE = "serve:";

    /** Has no methods, and no role but to administer. A cluster's fingerprint covers a grant in this form. */
    private static final int SHORT_FORM = 1;

    private static final int FULL_FORM = 2;
    private static final int FORM_WITH_SHARDS = 3;

    public Grant(String holder, List<Role> roles, List<String> names, List<String> methods) {
        this(holder, roles, names, methods, Optional.empty());
    }

    public Grant(String holder, boolean administer, List<String> names) {
        this(holder, administer ? List.of(Role.ADMINISTER) : List.of(), names, ALL);
    }

    public static Grant everything(String holder) {
        return new Grant(holder, true, ALL);
    }

    public Grant withKeysIn(Optional<List<Integer>> shards) {
        return new Grant(holder, roles, names, methods, shards);
    }

    /** The shard that has one of the holder's keys. Saved rows depend on this, so it can never change. */
    public int shardOfKey(String key, Topology topology) {
        return keyShards
                .map(shards -> shards.get(Math.floorMod(Topology.hash(key), shards.size())))
                .orElseGet(() -> topology.shardOf(key));
    }

    public boolean administer() {
        return roles.contains(Role.ADMINISTER);
    }

    public boolean may(Role role) {
        return administer() || roles.contains(role) || (role == Role.OBSERVE && !roles.isEmpty());
    }

    /** Why it may not send a message, or null. */
    public @Nullable String objectionTo(Value message) {
        if (administer() || methods.contains("*")) {
            return null;
        }
        String method = Values.methodOf(message);
        boolean isServing =
                method.equals(WorkerDesk.EXCHANGE) && names.stream().anyMatch(name -> name.startsWith(SERVE));
        // The call inside a timed one could be to any method.
        return (matches(methods, method) && !method.equals(TimedCall.METHOD))
                        || isServing
                        || method.equals(LaneName.FLUSH)
                ? null
                : "this token may not call " + Values.quote(method);
    }

    /** Whether a message to a host asks by name for a vat or a lane that it may not have. */
    public boolean deniesReference(Value message) {
        try {
            return switch (Values.methodOf(message)) {
                case "lookup", "lookupUnordered", "service" ->
                    firstArgument(message) instanceof String name && !mayLookUp(name);
                case "create" ->
                    firstArgument(message) instanceof Map<?, ?> order
                            && order.get("name") instanceof String name
                            && !mayLookUp(name);
                default -> false;
            };
        } catch (ValueException _) {
            // No host has understood it either.
            return false;
        }
    }

    private static @Nullable Object firstArgument(Value message) {
        return PlainValues.of(message) instanceof List<?> parts && parts.size() > 1 ? parts.get(1) : null;
    }

    public boolean mayServe(String service) {
        return administer() || coversPattern(names, SERVE + service);
    }

    public boolean mayLookUp(String name) {
        return matches(names, name);
    }

    public boolean mayLookUpAll(String pattern) {
        return coversPattern(names, pattern);
    }

    /** Whether it allows all that another does. One that can administer does, since it can make any token. */
    public boolean covers(Grant other) {
        return administer()
                || (other.roles.stream().allMatch(this::may)
                        && union(names, other.names).equals(names)
                        && union(methods, other.methods).equals(methods));
    }

    /** The rights of both. */
    public Grant with(Grant more) {
        List<Role> both =
                Stream.concat(roles.stream(), more.roles.stream()).distinct().toList();
        return new Grant(holder, both, union(names, more.names), union(methods, more.methods), keyShards);
    }

    private static List<String> union(List<String> patterns, List<String> more) {
        return Stream.concat(patterns.stream(), more.stream().filter(pattern -> !coversPattern(patterns, pattern)))
                .toList();
    }

    private static boolean coversPattern(List<String> all, String pattern) {
        List<String> patterns = all.stream()
                .filter(own -> own.startsWith(SERVE) || !pattern.startsWith(SERVE))
                .toList();
        return pattern.endsWith("*")
                ? matches(
                        patterns.stream().filter(own -> own.endsWith("*")).toList(),
                        pattern.substring(0, pattern.length() - 1))
                : matches(patterns, pattern);
    }

    public String describe() {
        return "holder " + holder + ", names " + names + (methods.equals(ALL) ? "" : ", methods " + methods)
                + roles.stream().map(role -> ", may " + role).collect(Collectors.joining())
                + keyShards.map(shards -> ", keys in shards " + shards).orElse("");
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
        Encoder out = new Encoder();
        if (equals(new Grant(holder, administer(), names))) {
            out.tag(SHORT_FORM).text(holder).flag(administer()).list(names, (name, to) -> to.text(name));
        } else {
            out.tag(keyShards.isEmpty() ? FULL_FORM : FORM_WITH_SHARDS)
                    .text(holder)
                    .list(roles, (role, to) -> to.choice(role));
            out.list(names, (name, to) -> to.text(name)).list(methods, (method, to) -> to.text(method));
            keyShards.ifPresent(shards -> out.list(shards, (shard, to) -> to.number(shard)));
        }
        return out.finish();
    }

    public static Grant decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> switch (in.tag()) {
            case SHORT_FORM -> new Grant(in.text(), in.flag(), in.list(Decoder::text));
            case FULL_FORM -> readFull(in);
            case FORM_WITH_SHARDS -> readFull(in).withKeysIn(Optional.of(in.list(Decoder::count)));
            default -> throw Decoder.unknown("grant", bytes[0]);
        });
    }

    private static Grant readFull(Decoder in) {
        return new Grant(
                in.text(), in.list(each -> each.choice(Role.values())), in.list(Decoder::text), in.list(Decoder::text));
    }
}
