package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.values.directory.Move;
import dev.vatline.wire.Act;
import java.time.Duration;
import java.util.Optional;

/**
 * Moves the vats whose names are in one shard. It has the target fetch the program, has the source's kernel move the vat, and
 * records the new kernel. Lookups go on meanwhile. Another move, an end, and the making of a vat beside it wait.
 * If the target begins to retire before the vat has stopped, it chooses another.
 */
record Relocation(Shard shard, Hosts hosts) implements Calls.OfRelocation, Steps.OfRelocation {
    /** What keeps a vat in its kernel. */
    enum Tie {
        NONE(""),
        KERNEL("it was created on its kernel by number"),
        NEIGHBOUR("it was created beside another vat"),
        COMPANION("another vat was created beside it"),
        UNKNOWN("it may have been placed there, and the record of that was lost with an abandoned kernel");

        private final String reason;

        Tie(String reason) {
            this.reason = reason;
        }
    }

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** The vat's kernel can hear of a retirement before this one does. */
    private static final Duration MAP_LAG = Duration.ofMillis(200);

    /** It takes its place among the requests about the name by looking that up. */
    @Override
    public Promise<Directory.Entry> relocate(Move move, Reach reach) {
        if (shard.held().staysHeld(move.name())) {
            var _ = shard.listing(move.name(), reach);
            return startMove(move, Promise.of(shard.held().rootOf(move.name())));
        }
        Promise<Remote> root = Promise.of(shard.root(move.name(), reach));
        // Nobody waits for a move that a kernel asked for, so it has no place to keep, and is spared a turn.
        return move.authority() == Move.Authority.BALANCING && root.isSettled()
                ? startMove(move, root)
                : shard.held().whenSettledOrHeld(root).startMove(move, root);
    }

    @Override
    public Promise<Directory.Entry> startMove(Move move, Promise<Remote> root) {
        if (!root.isSettled()) {
            return shard.held().staysHeld(move.name())
                    ? startMove(move, Promise.of(shard.held().rootOf(move.name())))
                    : shard.held().whenSettledOrHeld(root).startMove(move, root);
        }
        Remote earlier = shard.changeOf(move.name());
        if (earlier != null && move.authority() == Move.Authority.BALANCING) {
            // It will be asked for again. If these waited, an end would wait for each of them to fail in turn.
            throw new Refusals.MoveFailed("it is being moved or ended");
        } else if (earlier != null) {
            return hosts.after(earlier).startMove(move, root);
        }
        if (!root.succeeded() || !shard.held().isNameOf(move.name(), root.get())) {
            throw new Refusals.NoSuchVat(move.name());
        }
        Shard.Listing vat = shard.listing(move.name(), Reach.UNLIMITED);
        int target = chooseTarget(move, vat);
        if (target == hosts.kernelOf(vat)) {
            return Promise.of(shard.entry(move.name(), vat));
        }
        Promise<Directory.Entry> result = prepare(move, vat, target);
        shard.moves().put(move.name(), result);
        return result;
    }

    /** The move keeps its place, so that later requests about the name go on waiting for it. */
    @Override
    public Promise<Directory.Entry> chooseAgain(Move move) {
        try {
            Shard.Listing vat = shard.listing(move.name(), Reach.UNLIMITED);
            return prepare(move, vat, chooseTarget(move, vat));
        } catch (Refusal refusal) {
            shard.moves().remove(move.name());
            return Promise.failed(refusal);
        }
    }

    @Override
    public Promise<Directory.Entry> sendVat(String name, int target, Promise<Void> prepared, Optional<Move> request) {
        if (!prepared.isSettled()) {
            String why = "kernel " + target + " does not answer, or cannot get the vat's program";
            return finishMove(name, target, Promise.failed(new Refusals.MoveFailed(why)), request);
        }
        if (!prepared.succeeded() || !shard.vats().containsKey(name)) {
            return finishMove(name, target, prepared, request);
        }
        Shard.Listing vat = shard.listing(name, Reach.UNLIMITED);
        Promise<Void> moved =
                hosts.at(hosts.kernelOf(vat)).dispatch(shard.held().rootOf(name), target);
        return hosts.after(moved).finishMove(name, target, moved, request);
    }

    @Override
    public Promise<Directory.Entry> finishMove(String name, int target, Promise<Void> moved, Optional<Move> request) {
        if (request.isPresent()
                && request.get().authority() != Move.Authority.BALANCING
                && metRetirement(moved, target)) {
            return hosts.after(MAP_LAG).chooseAgain(request.get());
        }
        shard.moves().remove(name);
        if (!moved.succeeded()) {
            return Promise.failed(moved.failure().orElseThrow());
        }
        if (!shard.vats().containsKey(name)) {
            // Its kernel was abandoned. Throwing would undo the removal, and later requests would wait for ever.
            return Promise.failed(new Refusals.NoSuchVat(name));
        }
        Shard.Listing vat = shard.listing(name, Reach.UNLIMITED).in(target);
        shard.vats().put(name, vat);
        if (hosts.topology().isAbandoned(target)) {
            // A held vat's name is freed by its builder's answer.
            if (shard.isBuilt(vat.root())) {
                shard.free(name);
            }
            return Promise.failed(
                    new Refusals.NoSuchPlace("kernel " + target + " was abandoned after it was given " + name));
        }
        hosts.scope().add(new Act.Locate(hosts.nameOf(shard.held().rootOf(name))), 0);
        if (vat.isService() && shard.isBuilt(vat.root())) {
            var _ = vat.service().describe();
        }
        return Promise.of(shard.entry(name, vat));
    }

    private int chooseTarget(Move move, Shard.Listing vat) {
        int source = hosts.kernelOf(vat);
        boolean isInRegion = move.region().equals(Optional.of(hosts.regionOf(source)));
        boolean isEvicted =
                move.authority() == Move.Authority.BALANCING && hosts.topology().isRetiring(source);
        // Tied vats stay together: asking for their own retiring kernel sends them all to its heir.
        Optional<Integer> wanted =
                isEvicted && !vat.tie().equals(Optional.of(Tie.NONE)) ? Optional.of(source) : move.kernel();
        int target = isInRegion ? source : hosts.chooseKernel(move.name(), wanted, move.region());
        if (target != source && !isEvicted) {
            check(move, vat, source, target);
        }
        return target;
    }

    private Promise<Directory.Entry> prepare(Move move, Shard.Listing vat, int target) {
        AdoptedClasses adopter = vat.program().isEmpty() ? hosts.adopter() : null;
        Promise<Void> prepared = adopter != null
                ? hosts.at(target).prepareForAdopted(adopter)
                : hosts.at(target).prepareFor(vat.program());
        return hosts.within(PATIENCE, prepared).sendVat(move.name(), target, prepared, Optional.of(move));
    }

    private static boolean metRetirement(Promise<Void> moved, int target) {
        return moved.failure()
                .map(Failure::message)
                .equals(Optional.of(Errors.targetIsRetiring(target).message()));
    }

    private void check(Move move, Shard.Listing vat, int source, int target) {
        Tie tie = vat.tie().orElse(Tie.NONE);
        if (tie != Tie.NONE && move.authority() != Move.Authority.FORCED) {
            throw new Refusals.VatIsPlaced(move.name() + " stays in kernel " + source + ", because " + tie.reason
                    + ": use --force to move it all the same");
        }
        if (move.authority() == Move.Authority.BALANCING
                && (vat.tie().isEmpty() || !hosts.regionOf(source).equals(hosts.regionOf(target)))) {
            throw new Refusals.VatIsPlaced(move.name() + " moves there only if an operator asks");
        }
    }
}
