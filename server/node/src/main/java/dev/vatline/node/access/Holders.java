package dev.vatline.node.access;

import dev.vatline.runtime.Grant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every right that each holder has or has had. A holder's tokens share its sessions and keys, and so the references in them. A
 * token with fewer rights could use those, so none is issued, and one that an earlier release issued is <em>suspended</em>.
 */
public final class Holders {
    private final Map<String, Grant> rights = new TreeMap<>();

    /** @param past the rights of tokens that are gone */
    public Holders(List<Token> tokens, List<Grant> past) {
        Stream.concat(past.stream(), tokens.stream().map(Token::grant))
                .forEach(grant -> rights.merge(grant.holder(), grant, Grant::with));
    }

    /** Null for a new holder. */
    public @Nullable Grant rightsOf(String holder) {
        return rights.get(holder);
    }

    /** One for each holder. */
    public List<Grant> rights() {
        return List.copyOf(rights.values());
    }

    public boolean suspend(Token token) {
        return !token.grant().covers(rights.getOrDefault(token.grant().holder(), token.grant()));
    }
}
