package dev.vatline.node.map;

import dev.vatline.base.Versions;
import dev.vatline.node.access.Holders;
import dev.vatline.node.access.Rates;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.map.Amender.Objection;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Labels;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Issues, widens and revokes tokens, so that all of a {@linkplain Holders holder's} have every right that it has had. */
record TokenChanges(MetadataDraft draft) {
    static final int MAX_TOKENS = 10_000;
    private static final int MAX_TOKEN_BYTES = 4096;
    private static final int MAX_PAST_BYTES = 8 << 20;

    /** A cluster never gives up its last administrator, so one with no token has never had any. */
    void issueFirst(String digest) throws Objection {
        if (draft.tokens.isEmpty()) {
            issue(Founding.firstToken(digest));
            draft.fingerprint = ClusterId.drawn(draft.fingerprint, digest);
        } else if (draft.tokens.stream().noneMatch(token -> token.digest().equals(digest))) {
            throw new Objection(Founding.ALREADY);
        }
    }

    /** A new token has its holder's rate, and its keys in the same shards. */
    void issue(Token asked) throws Objection {
        Token token = asked.withGrant(withKeysOfHolder(asked.grant()))
                .withRate(new Holders(draft.tokens, draft.pastRights)
                        .rateOf(asked.grant().holder()));
        Amender.requireLabel("a token's name", token.name());
        Amender.requireLabel("a token's holder", token.grant().holder());
        if (draft.tokens.contains(token)) {
            return;
        }
        if (!Tokens.isDigest(token.digest())) {
            throw new Objection("a token's digest is 64 hexadecimal digits");
        }
        requireSmall(token.grant());
        requireKnownRoles(token.grant());
        for (Token other : draft.tokens) {
            if (other.name().equals(token.name()) || other.digest().equals(token.digest())) {
                throw new Objection("there is already a token named %s".formatted(other.name()));
            }
        }
        if (draft.tokens.size() >= MAX_TOKENS) {
            throw new Objection("a cluster can have at most %d tokens".formatted(MAX_TOKENS));
        }
        requireRightsOfHolder(token.grant());
        draft.tokens.add(token);
    }

    void rekey(String oldDigest, String digest) throws Objection {
        if (!Tokens.isDigest(digest)
                || draft.tokens.stream().anyMatch(token -> token.digest().equals(digest))) {
            throw new Objection("a replacement needs the digest of a new secret");
        }
        if (draft.tokens.stream().noneMatch(token -> token.digest().equals(oldDigest))) {
            throw new Objection("the token has been revoked or replaced");
        }
        draft.tokens.replaceAll(token -> token.digest().equals(oldDigest)
                ? new Token(token.name(), digest, token.grant(), token.expiryMillis(), token.callsPerSecond())
                : token);
    }

    void widen(Grant more) throws Objection {
        requireHolder(more.holder());
        requireKnownRoles(more);
        Grant rights = Objects.requireNonNull(new Holders(draft.tokens, draft.pastRights).rightsOf(more.holder()));
        Grant wider = rights.with(more);
        requireSmall(wider);
        if (more.may(Role.DEPLOY) && !wider.administer() && !wider.methods().contains("*")) {
            throw new Objection(("a token that may deploy can call any method through code of its own:"
                            + " run `vatline token widen %s --methods '*'` first, or use a new holder")
                    .formatted(more.holder()));
        }
        draft.tokens.replaceAll(token -> token.isOf(more.holder()) ? token.withGrant(wider) : token);
    }

    void limit(String holder, Optional<Integer> callsPerSecond) throws Objection {
        if (draft.clusterVersion < Versions.V6) {
            throw new Objection("a rate needs cluster version 6");
        }
        if (callsPerSecond
                .filter(rate -> rate < 1 || rate > Rates.MOST_CALLS_PER_SECOND)
                .isPresent()) {
            throw new Objection("a rate is from 1 to %d calls a second".formatted(Rates.MOST_CALLS_PER_SECOND));
        }
        requireHolder(holder);
        draft.tokens.replaceAll(token -> token.isOf(holder) ? token.withRate(callsPerSecond) : token);
    }

    private void requireHolder(String holder) throws Objection {
        if (draft.tokens.stream().noneMatch(token -> token.isOf(holder))) {
            throw new Objection("no token has the holder %s".formatted(Labels.printable(holder)));
        }
    }

    void revoke(String name) throws Objection {
        List<Token> revoked =
                draft.tokens.stream().filter(token -> token.name().equals(name)).toList();
        draft.tokens.removeAll(revoked);
        draft.pastRights = new Holders(revoked, draft.pastRights).rights(draft.clusterVersion);
        if (draft.tokens.stream().noneMatch(Token::administersForEver)) {
            throw new Objection(
                    "%s is the last token that can administer and never expires: create another first".formatted(name));
        }
    }

    /** A holder's keys stay where they are, or a retry would not find its key and would run again. */
    private Grant withKeysOfHolder(Grant grant) throws Objection {
        Grant earlier = new Holders(draft.tokens, draft.pastRights).rightsOf(grant.holder());
        List<Integer> shards = grant.keyShards().orElse(null);
        if (shards == null) {
            return earlier == null ? grant : grant.withKeysIn(earlier.keyShards());
        } else if (draft.clusterVersion < Versions.V6) {
            throw new Objection("--keys-in needs cluster version 6");
        } else if (earlier != null && !earlier.keyShards().equals(grant.keyShards())) {
            throw new Objection(
                    "the holder %s has its keys elsewhere, and they cannot move: leave out --keys-in, or give a new --holder"
                            .formatted(Labels.printable(grant.holder())));
        } else if (shards.isEmpty() || shards.stream().anyMatch(shard -> shard < 0 || shard >= draft.shards())) {
            throw new Objection(
                    "keys can be kept only in a region that has some of the kernels that the cluster was founded with");
        }
        return grant;
    }

    private void requireRightsOfHolder(Grant grant) throws Objection {
        Holders holders = new Holders(draft.tokens, draft.pastRights);
        Grant rights = holders.rightsOf(grant.holder());
        if (rights == null) {
            if (draft.pastRights.stream()
                            .mapToLong(past -> past.encode().length)
                            .sum()
                    > MAX_PAST_BYTES) {
                throw new Objection("the rights of past holders fill their %d bytes: use one of those holders again"
                        .formatted(MAX_PAST_BYTES));
            }
        } else if (!grant.covers(rights)) {
            throw new Objection(("this token would share the sessions and keys of one with more rights (%s):"
                            + " give it those rights, or a new --holder")
                    .formatted(Labels.printable(rights.describe())));
        } else if (draft.tokens.stream()
                .anyMatch(other -> other.isOf(grant.holder())
                        && !holders.suspend(other)
                        && !other.grant().covers(grant))) {
            throw new Objection(("this token would share its sessions and keys with one that has fewer rights:"
                            + " run `vatline token widen %s` first, or give it a new --holder")
                    .formatted(grant.holder()));
        }
    }

    private static void requireSmall(Grant grant) throws Objection {
        if (grant.encode().length > MAX_TOKEN_BYTES) {
            throw new Objection(
                    "a token's names and methods may take at most %d bytes: use prefixes".formatted(MAX_TOKEN_BYTES));
        }
    }

    /** Release 0.5.0 could not read the map. */
    private void requireKnownRoles(Grant grant) throws Objection {
        if (grant.roles().contains(Role.HISTORY)) {
            Amender.requireVersionSix(draft);
        }
    }
}
