package dev.vatline.node.access;

import dev.vatline.base.Versions;
import dev.vatline.runtime.Grant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every right that each holder has or has had. A holder's tokens share its sessions and keys, and so the references in them. A
 * token with fewer rights could use those, so none is issued, and one that an earlier release issued is <em>suspended</em>.
 */
public final class Holders {
    /**
     * No holder's name starts so. Among the past rights, a holder's rate is a grant to this and that name, with the rate as its one
     * vat.
     */
    private static final String RATE_OF = "/s ";

    private final Map<String, Grant> rights = new TreeMap<>();

    /** @param past the rights of tokens that are gone */
    public Holders(List<Token> tokens, List<Grant> past) {
        Stream.concat(past.stream(), tokens.stream().map(Token::grant))
                .forEach(grant -> rights.merge(grant.holder(), grant, Grant::with));
        for (Token token : tokens) {
            rights.compute(
                    RATE_OF + token.grant().holder(),
                    (name, _) -> token.callsPerSecond()
                            .map(rate -> new Grant(name, false, List.of(rate.toString())))
                            .orElse(null));
        }
    }

    /** Null for a new holder. */
    public @Nullable Grant rightsOf(String holder) {
        return rights.get(holder);
    }

    /** That of its tokens, or else of the last one that it had. */
    public Optional<Integer> rateOf(String holder) {
        return Optional.ofNullable(rights.get(RATE_OF + holder))
                .map(rate -> Integer.valueOf(rate.names().getFirst()));
    }

    /** What must be kept of these holders once their tokens are gone. Release 0.6.0 would keep a rate, and never update it. */
    public List<Grant> rights(int clusterVersion) {
        return rights.values().stream()
                .filter(grant ->
                        clusterVersion >= Versions.V7 || !grant.holder().startsWith(RATE_OF))
                .toList();
    }

    public boolean suspend(Token token) {
        return !token.grant().covers(rights.getOrDefault(token.grant().holder(), token.grant()));
    }
}
