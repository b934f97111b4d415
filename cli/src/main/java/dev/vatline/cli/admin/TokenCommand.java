package dev.vatline.cli.admin;

import dev.vatline.base.Versions;
import dev.vatline.cli.ClusterOptions;
import dev.vatline.cli.Json;
import dev.vatline.node.access.Holders;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Denier;
import dev.vatline.node.auditlog.KeeperEntries;
import dev.vatline.node.config.Times;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline token}. A secret is made here and written to a private file. The cluster gets only its digest. */
@Command(
        name = "token",
        description = "Create, list, widen, limit, replace and revoke the tokens that clients connect with.")
public final class TokenCommand {
    private static final String FILE = "A new file for the secret, which only you can read.";

    /** Long enough for a node that cannot reach the keepers to have asked its peers. */
    private static final Duration CONFIRMING = Duration.ofSeconds(8);

    record Row(
            String name,
            String holder,
            boolean administer,
            List<String> roles,
            List<String> names,
            List<String> methods,
            @Nullable String expires,
            boolean suspended,
            @Nullable Integer callsPerSecond) {}

    /** The options that give rights. */
    static final class Rights {
        @Option(
                names = "--names",
                paramLabel = "VAT",
                split = ",",
                description = "Vats that it may look up: whole names, or prefixes that end in *.")
        private @Nullable List<String> names;

        @Option(
                names = "--methods",
                paramLabel = "METHOD",
                split = ",",
                description = "Methods that it may call, in the same form. Without this, a new token may call any.")
        private @Nullable List<String> methods;

        @Option(
                names = "--role",
                paramLabel = "ROLE",
                split = ",",
                description =
                        "observe (status and diagnosis), operate (also nodes, moves, parked turns and backups), deploy (programs and new vats), history (recorded turns) or administer.")
        private List<Role> roles = new ArrayList<>();

        Grant of(String holder, List<String> usualNames, List<String> usualMethods) {
            Grant grant = new Grant(
                    holder,
                    roles.stream().distinct().toList(),
                    names == null ? usualNames : patterns(names),
                    methods == null ? usualMethods : patterns(methods));
            if (methods != null && grant.may(Role.DEPLOY)) {
                throw new IllegalArgumentException("--methods cannot limit a token that may deploy code of its own");
            }
            return grant;
        }
    }

    record Listing(List<Row> tokens) {}

    @Command(name = "create", description = "Create a token.")
    void create(
            @Parameters(paramLabel = "NAME", description = "What it is listed and revoked by.") String name,
            @Parameters(paramLabel = "FILE", description = FILE) Path file,
            @Mixin Rights rights,
            @Option(
                            names = "--expires",
                            paramLabel = "TIME",
                            description = "How long it lasts, such as 12h or 90d. Default: for ever.")
                    @Nullable
                    String expires,
            // Gives the operator's rights. Off, since whoever has such a token can deploy code and end vats. Turn it on
            // only for operators. It has no gain to measure. See journal/design/switches.md.
            @Option(names = "--administer", description = "Let it do anything. The same as --role administer.")
                    boolean administer,
            @Option(
                            names = "--holder",
                            paramLabel = "NAME",
                            description =
                                    "Share sessions with this holder's other tokens, to replace one without a gap.")
                    @Nullable
                    String holder,
            @Option(
                            names = "--keys-in",
                            paramLabel = "REGION",
                            description =
                                    "For a new holder: keep the keys of its POSTs in this region, for good. POSTs there to vats there are then quicker.")
                    @Nullable
                    String keysIn,
            @Mixin Operator operator)
            throws IOException {
        if (administer) {
            rights.roles.add(Role.ADMINISTER);
        }
        if (rights.names == null && rights.roles.isEmpty()) {
            throw new IllegalArgumentException("this token could do nothing: give --names, --role or --administer");
        }
        boolean createsVats = rights.roles.contains(Role.ADMINISTER) || rights.roles.contains(Role.DEPLOY);
        Grant grant = rights.of(holder == null ? name : holder, createsVats ? Grant.ALL : List.of(), Grant.ALL);
        long expiryMillis = expires == null
                ? Token.NEVER
                : System.currentTimeMillis()
                        + Times.millis(expires)
                                .orElseThrow(() -> new IllegalArgumentException(
                                        "--expires must be a time such as 30m, 12h or 90d"));
        // A cluster that cannot be named must leave no secret behind.
        var _ = operator.client();
        if (keysIn != null) {
            grant = grant.withKeysIn(Optional.of(shardsForKeys(operator.metadata(), keysIn)));
        }
        issue(new Token(name, writeSecret(file), grant, expiryMillis), file, operator::amend, () -> readMap(operator));
        System.out.println("Created the token " + name + ". Its secret is in " + file + ", and nowhere else.");
    }

    @Command(
            name = "replace",
            description =
                    "Give this command's own token, which is from before 0.4.0, a new secret. It keeps its name, rights and"
                            + " sessions, and the old secret stops working.")
    void replace(@Parameters(paramLabel = "FILE", description = FILE) Path file, @Mixin Operator operator)
            throws IOException {
        AdminClient client = operator.client();
        writeSecret(file);
        AdminReply reply =
                client.replaceToken(ClusterOptions.readToken(file).strip()).join();
        if (!(reply instanceof AdminReply.Done)) {
            throw new IllegalStateException(
                    reply.reason() + ". Delete " + file + " once you have seen that its token does not work");
        }
        System.out.println("Replaced the token. Its secret is in " + file + ", and nowhere else.");
    }

    @Command(
            name = "widen",
            description =
                    "Give all of a holder's tokens more rights, and every right that it has had. That ends their suspension.")
    void widen(@Parameters(paramLabel = "HOLDER") String holder, @Mixin Rights rights, @Mixin Operator operator) {
        Grant more = rights.of(holder, List.of(), List.of());
        operator.amend(new MetadataChange.Widen(more));
        operator.metadata().tokens().stream()
                .filter(token -> token.isOf(holder))
                .forEach(token -> System.out.println("The token " + token.name() + " now has the "
                        + token.grant().describe() + "."));
    }

    @Command(name = "limit", description = "Limit the calls that all of a holder's tokens make at each node.")
    void limit(
            @Parameters(paramLabel = "HOLDER") String holder,
            @Option(names = "--rate", paramLabel = "RATE", required = true, description = "Such as 500/s, or none.")
                    String rate,
            @Mixin Operator operator) {
        if (!rate.matches("none|\\d{1,9}/s")) {
            throw new IllegalArgumentException("--rate must be a number of calls a second, such as 500/s, or none");
        }
        Optional<Integer> calls =
                rate.equals("none") ? Optional.empty() : Optional.of(Integer.parseInt(rate.replace("/s", "")));
        operator.amend(new MetadataChange.Rate(holder, calls));
        System.out.println("The holder " + holder
                + calls.map(most -> " may now make " + most + " calls a second at each node.")
                        .orElse(" now has no rate."));
    }

    /** A map's leader of 0.5.0 would ignore them, and make a holder whose keys are everywhere for good. */
    static List<Integer> shardsForKeys(ClusterMetadata metadata, String region) {
        if (metadata.clusterVersion() < Versions.V6) {
            throw new IllegalStateException("--keys-in needs cluster version 6");
        }
        return metadata.map().shardsIn(region);
    }

    private static List<String> patterns(List<String> names) {
        List<String> patterns = names.stream().map(String::strip).toList();
        for (String pattern : patterns) {
            if (pattern.isEmpty() || pattern.substring(0, pattern.length() - 1).contains("*")) {
                throw new IllegalArgumentException("\"" + pattern + "\" is neither a name nor a prefix that ends in *");
            }
        }
        return patterns;
    }

    @Command(name = "list", description = "List the tokens and their rights. Exits with 1 if the list may be old.")
    void list(
            @Option(names = "--json", description = "Print one JSON object.") boolean json, @Mixin Operator operator) {
        print(
                readMap(operator),
                () -> operator.ask(new AdminRequest.ListTokens(), AdminReply.Tokens.class)
                        .tokens(),
                json,
                System.out::print);
    }

    /** If the map did not answer, this prints one node's copy, and then throws. */
    static void print(AdminReply map, Supplier<List<Token>> copy, boolean json, Consumer<String> out) {
        List<Token> tokens =
                map instanceof AdminReply.Chartered current ? current.metadata().tokens() : copy.get();
        Holders holders = map instanceof AdminReply.Chartered current
                ? current.metadata().holders()
                : new Holders(tokens, List.of());
        List<Row> rows = tokens.stream()
                .map(token -> new Row(
                        token.name(),
                        token.grant().holder(),
                        token.grant().administer(),
                        token.grant().roles().stream().map(Role::toString).toList(),
                        token.grant().names(),
                        token.grant().methods(),
                        token.expiryMillis() == Token.NEVER
                                ? null
                                : Instant.ofEpochSecond(token.expiryMillis() / 1000)
                                        .toString(),
                        holders.suspend(token),
                        token.callsPerSecond().orElse(null)))
                .toList();
        Columns columns = new Columns("NAME", "HOLDER", "ROLES", "NAMES", "METHODS", "EXPIRES", "RATE");
        rows.forEach(row -> columns.add(
                row.name + (row.suspended ? " (suspended)" : ""),
                row.holder,
                String.join(",", row.roles),
                String.join(",", row.names),
                String.join(",", row.methods),
                row.expires,
                row.callsPerSecond == null ? null : row.callsPerSecond + "/s"));
        out.accept(json ? Json.line(new Listing(rows)) + System.lineSeparator() : columns.toString());
        if (!(map instanceof AdminReply.Chartered)) {
            throw new IllegalStateException("this is one node's copy, which may be old: the map did not answer");
        }
    }

    @Command(
            name = "revoke",
            description = "Revoke a token, and close its connections. Exits with 1 if a node has not confirmed that.")
    void revoke(@Parameters(paramLabel = "NAME") String name, @Mixin Operator operator) throws InterruptedException {
        String ownDigest = Tokens.digest(operator.cluster.operatorOptions().token());
        AdminReply map = readMap(operator);
        if (map instanceof AdminReply.Unavailable) {
            throw denyWithoutMap(name, ownDigest, operator);
        }
        ClusterMetadata before = map.expect(AdminReply.Chartered.class).metadata();
        Optional<Token> listed = before.tokens().stream()
                .filter(known -> known.name().equals(name))
                .findFirst();
        String risk = listed.isEmpty() || removeFromMap(listed.get(), ownDigest, operator)
                ? ""
                : ". If the nodes that know are lost first, the revocation is lost with them";
        long version = operator.metadata().version();
        AdminReply.Reports last =
                operator.await(reports -> reports.nodesBehind(version).isEmpty(), CONFIRMING);
        List<String> behind = last.nodesBehind(version);
        List<String> known = listed.map(Token::digest).stream().toList();
        Optional<List<String>> untold =
                Denier.denyName(operator.client(), CompletableFuture::join, last.map(), behind, name, known, ownDigest);
        if (untold.isEmpty() && !KeeperEntries.listsRevocation(before.changes(), name)) {
            throw new IllegalArgumentException("there is no token named " + name);
        }
        List<String> unaware = untold.orElse(behind);
        if (!unaware.isEmpty()) {
            throw new IllegalStateException("the token " + name + " is revoked, but these nodes have not confirmed it,"
                    + " and may accept it until they reach a node that knows: " + String.join(", ", unaware)
                    + ". `vatline status` lists them until they have" + risk);
        }
        System.out.println("Revoked the token " + name + " on every node.");
    }

    /** Returns what the user must be told, since the map does not have the revocation yet. */
    private static IllegalStateException denyWithoutMap(String name, String ownDigest, Operator operator) {
        List<Token> copy = operator.ask(new AdminRequest.ListTokens(), AdminReply.Tokens.class)
                .tokens();
        copy.stream().filter(token -> token.name().equals(name)).forEach(token -> requireOther(token, ownDigest));
        if (copy.stream()
                .filter(Token::administersForEver)
                .allMatch(token -> token.name().equals(name))) {
            return new IllegalStateException(name + " is the last token that can administer and never expires");
        }
        ClusterMap map = operator.status().map();
        List<String> nodes = map.members().stream().map(ClusterMap.Member::name).toList();
        return new IllegalStateException("the map does not answer, and "
                + Denier.denyName(operator.client(), CompletableFuture::join, map, nodes, name, List.of(), ownDigest)
                        .map(unaware -> unaware.containsAll(nodes)
                                ? "no node has confirmed the revocation of " + name
                                        + ". None gives up its last token that can administer and never expires"
                                : "will revoke the token " + name
                                        + " when it does. Meanwhile every node refuses it"
                                        + (unaware.isEmpty() ? "" : ", except perhaps " + String.join(", ", unaware)))
                        .orElse("no node that does has a token named " + name));
    }

    private static void requireOther(Token token, String ownDigest) {
        if (token.digest().equals(ownDigest)) {
            throw new IllegalArgumentException(
                    token.name() + " is the token that this command uses. Revoke it with another"
                            + " that can administer, which also shows that the other works");
        }
    }

    /** Returns whether that is confirmed. It is in force either way. */
    private static boolean removeFromMap(Token token, String ownDigest, Operator operator) {
        requireOther(token, ownDigest);
        try {
            operator.amend(new MetadataChange.Revoke(token.name()));
            return true;
        } catch (IllegalStateException unconfirmed) {
            if (operator.metadata().tokens().contains(token)) {
                throw unconfirmed;
            }
            return false;
        }
    }

    /** A failure deletes the secret, unless the token may have been made all the same. */
    static void issue(Token token, Path file, Consumer<MetadataChange> amend, Supplier<AdminReply> readMap)
            throws IOException {
        try {
            amend.accept(new MetadataChange.Issue(token));
        } catch (IllegalStateException failure) {
            AdminReply map = readMap.get();
            if (map instanceof AdminReply.Unavailable) {
                throw new IllegalStateException("the token " + token.name() + " may exist, so its secret stays in "
                        + file + ". Delete that if `vatline token list` lacks it: " + failure.getMessage());
            }
            if (map instanceof AdminReply.Chartered chartered
                    && chartered.metadata().tokens().stream()
                            .anyMatch(known -> known.digest().equals(token.digest()))) {
                throw new IllegalStateException("the token " + token.name() + " exists, and its secret is in " + file
                        + ", but it is not confirmed: " + failure.getMessage());
            }
            Files.delete(file);
            throw failure;
        }
    }

    private static AdminReply readMap(Operator operator) {
        return operator.client()
                .ask(new AdminRequest.ReadCharter(), AdminClient.ELECTION_PATIENCE)
                .join();
    }

    /** Returns the secret's digest. */
    private static String writeSecret(Path file) throws IOException {
        String secret = Tokens.generate(new SecureRandom());
        PrivateFiles.create(file, secret + "\n");
        return Tokens.digest(secret);
    }
}
