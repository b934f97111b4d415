package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.RecordHistory;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.runtime.vat.SavedState;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes and ends the vats of one kernel.
 *
 * @param fetching the programs that have been asked for, so that many vats cause one transfer
 */
record Builder(
        Table<String, Installation> installed,
        Table<String, Trials> installedTrials,
        Table<String, byte[]> jars,
        Table<String, Promise<Void>> fetching,
        Loading loading,
        Hosts hosts)
        implements Calls.OfBuilder, Steps.OfBuilder {
    @Override
    public Promise<Void> install(
            String program,
            String current,
            Optional<String> staged,
            List<String> reach,
            List<byte[]> sent,
            Optional<Set<String>> doubtful,
            Optional<Set<String>> judged,
            Optional<RecordHistory> records) {
        return installWithTrials(
                program, new Installation(current, staged, reach, doubtful, judged, records), Trials.NONE, sent);
    }

    @Override
    public Promise<Void> installWithTrials(
            String program, Installation installation, Trials trials, List<byte[]> sent) {
        for (byte[] jar : sent) {
            String digest = Jar.digest(jar);
            if (!jars.containsKey(digest)) {
                jars.put(digest, jar);
            }
        }
        if (!jars.containsKey(installation.current())) {
            throw new Refusals.NoSuchProgram(program);
        }
        Installation before = installed.get(program);
        installed.put(program, installation);
        trials.saveIn(installedTrials, program);
        hosts.programs().forget(program);
        if (before == null || installation.completesChangeTo(before)) {
            hosts.scope().add(new Act.RetryParked(program), 0);
            if (hosts.programOf(Adopting.NO_PROGRAM).equals(program)) {
                hosts.scope().add(new Act.RetryParked(Adopting.NO_PROGRAM), 0);
            }
        }
        return sent.isEmpty() ? Promise.done() : loading.start(sent, List.of());
    }

    @Override
    public Remote build(Order order) {
        Promise<Void> earlier = fetching.get(order.program());
        return earlier == null
                ? fetchAndBuild(order)
                : hosts.after(earlier).fetchedForAnother(order, shardKernel(order.name()));
    }

    /** That fetch began before this order came, so the program may have been deployed since it failed. */
    @Override
    public Remote fetchedForAnother(Order order, int asker) {
        return fetchedFor(order, Promise.done(), asker);
    }

    private Remote fetchAndBuild(Order order) {
        String program = order.program();
        if (lacks(program) && isShardLost(program)) {
            // No fetch may wait for the heir, since the repairs share this kernel's fetches.
            return hosts.after(Relisting.REPAIR_POLL).fetchedForAnother(order, shardKernel(order.name()));
        }
        Promise<Void> fetch = fetch(program);
        if (fetch != null) {
            return hosts.after(fetch).fetchedFor(order, fetch, shardKernel(order.name()));
        }
        TurnScope scope = hosts.scope();
        NameHandle root = scope.handle(scope.delivery().fresh(Names.Kind.OBJECT));
        if (Names.maker(root.name()) != hosts.ownKernel()) {
            // This host's number is an alias of another kernel, whose own host keeps the programs that run there.
            return hosts.at(Names.maker(root.name())).build(order);
        }
        Value state = SavedState.unborn(order.className(), order.interfaceName().orElse(null), scope);
        scope.add(new Act.MakeVat(root.name(), order.name(), program, state.bytes()), state.sizeBytes());
        Promise<Remote> construction =
                References.promise(scope.call(root, order.construction().unpack(scope)), Remote.class);
        Remote vat = References.proxy(root, Remote.class);
        return HeldVats.areKnown(hosts.topology())
                ? watchConstructor(order.name(), vat, construction, shardKernel(order.name()))
                : hosts.after(construction).constructedAs(order.name(), vat, construction);
    }

    /** A pause can begin at any time before the constructor's turn. The shard must have heard of it before it is answered. */
    @Override
    public Remote watchConstructor(String name, Remote root, Promise<Remote> construction, int asker) {
        if (construction.isSettled()) {
            return constructedAs(name, root, construction);
        } else if (!hosts.topology().isPaused(name)) {
            return hosts.within(HeldVats.LOOK_EVERY, construction).watchConstructor(name, root, construction, asker);
        }
        Promise<Void> held = hosts.at(asker).holdVat(name, root, hosts.ownKernel());
        return hosts.after(List.of(held, construction)).constructedAfterPause(name, root, construction);
    }

    /** The vat may have moved by now, so only its shard can end it. */
    @Override
    public Remote constructedAfterPause(String name, Remote root, Promise<Remote> construction) {
        if (construction.succeeded()) {
            return constructedAs(name, root, construction);
        }
        Promise<Void> discard = hosts.awaitShardOf(name).discardVat(name, root);
        return hosts.after(discard).discarded(name, root, construction, discard);
    }

    /** A shard that was lost meanwhile has an heir, which must be asked. */
    @Override
    public Remote discarded(String name, Remote root, Promise<Remote> construction, Promise<Void> discard) {
        return !discard.succeeded() && isShardLost(name)
                ? constructedAfterPause(name, root, construction)
                : construction;
    }

    /** If the shard that asked is lost, its heir may have its names by now, and the vat would never get one. */
    @Override
    public Remote fetchedFor(Order order, Promise<Void> program, int asker) {
        endFetch(order.program());
        if (hosts.topology().isAbandoned(asker)) {
            return Promise.failed(new Refusals.NoSuchPlace("kernel " + asker + " has been abandoned"));
        }
        return program.succeeded() || isShardLost(order.program()) ? fetchAndBuild(order) : program;
    }

    /** If the shard that asked is lost, nothing else would hold the root until the vat has been given its name again. */
    @Override
    public Remote constructedAs(String name, Remote root, Promise<Remote> construction) {
        return isShardLost(name) && construction.succeeded()
                ? hosts.after(Relisting.REPAIR_POLL).constructedAs(name, root, construction)
                : constructed(root, construction);
    }

    private Remote constructed(Remote root, Promise<Remote> construction) {
        if (construction.succeeded()) {
            return root;
        }
        var _ = demolish(root);
        return construction;
    }

    @Override
    public Promise<Void> prepareFor(String program) {
        Promise<Void> fetch = fetch(program);
        return fetch == null ? Promise.done() : hosts.after(fetch).prepared(program, fetch);
    }

    @Override
    public Promise<Void> prepared(String program, Promise<Void> fetch) {
        endFetch(program);
        return fetch;
    }

    @Override
    public Promise<Void> dispatch(Remote root, int kernel) {
        if (Names.isPromise(hosts.nameOf(root))) {
            return broken(root);
        }
        TurnScope scope = hosts.scope();
        var move = new Act.MoveVat(hosts.nameOf(root), kernel, scope.delivery().fresh(Names.Kind.PROMISE));
        scope.add(move, 0);
        return References.promise(scope.handle(move.promise()), Scalar.VOID);
    }

    @Override
    public Promise<Void> demolish(Remote root) {
        if (Names.isPromise(hosts.nameOf(root))) {
            return broken(root);
        }
        hosts.scope().add(new Act.EndVat(hosts.nameOf(root)), 0);
        return Promise.done();
    }

    /** The shard's reference was broken, and has come as a failure. */
    private static Promise<Void> broken(Remote root) {
        return Promise.failed(Promise.of(root).failure().orElseThrow());
    }

    private int shardKernel(String name) {
        return hosts.topology().kernelOfName(name);
    }

    private boolean isShardLost(String name) {
        return hosts.topology().isAbandoned(shardKernel(name));
    }

    private boolean lacks(String program) {
        return !program.isEmpty() && !ServiceProgram.isNamed(program) && !installed.containsKey(program);
    }

    /** Leaves one that has been started since. */
    private void endFetch(String program) {
        Promise<Void> fetch = fetching.get(program);
        if (fetch != null && fetch.isSettled()) {
            fetching.remove(program);
        }
    }

    /** What to wait for until this kernel has a program, or null if it has it. */
    private @Nullable Promise<Void> fetch(String program) {
        if (lacks(program) && !fetching.containsKey(program)) {
            fetching.put(program, hosts.shardOf(program).subscribe(program, hosts.ownKernel()));
        }
        return fetching.get(program);
    }
}
