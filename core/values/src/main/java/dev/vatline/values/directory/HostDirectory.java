package dev.vatline.values.directory;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.SavedNames;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.service.LaneName;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** The directory as a vat or a client uses it: by calls on the host of its own kernel. */
public final class HostDirectory implements Directory {
    private final Scope scope;
    private final FrontDesk desk;
    private final String ownProgram;
    private final Consumer<String> afterCreation;

    /** {@code ownProgram} is the calling vat's deployed program, or empty. */
    public HostDirectory(Scope scope, int kernel, String ownProgram) {
        this(scope, kernel, ownProgram, _ -> {});
    }

    /** {@code afterCreation} is given the name of each creation that has just been sent. */
    public HostDirectory(Scope scope, int kernel, String ownProgram, Consumer<String> afterCreation) {
        this.afterCreation = afterCreation;
        this.scope = scope;
        this.desk = References.proxy(scope.handle(Names.host(kernel)), FrontDesk.class);
        this.ownProgram = ownProgram;
    }

    @Override
    public <T extends Remote> T lookup(String name, Class<T> type) {
        return Promise.of(desk.lookup(name, ownProgram)).as(type);
    }

    @Override
    public <T extends Remote> T service(String name, Class<T> type, String lane) {
        return References.proxy(scope.lane(new LaneName(name, lane), false, () -> askForLane(name, lane)), type);
    }

    @Override
    public <T extends Remote> T renewService(String name, Class<T> type, String lane) {
        return References.proxy(scope.lane(new LaneName(name, lane), true, () -> askForLane(name, lane)), type);
    }

    private NameHandle askForLane(String name, String lane) {
        return Objects.requireNonNull(References.handleOf(desk.service(name, lane, ownProgram)));
    }

    @Override
    public <T extends Remote> T create(String name, Class<T> type, Blueprint blueprint) {
        return create(name, type, blueprint, false);
    }

    @Override
    public <T extends Remote> T getOrCreate(String name, Class<T> type, Blueprint blueprint) {
        return create(name, type, blueprint, true);
    }

    @Override
    public Promise<List<Entry>> list(String prefix, String after, int limit) {
        return desk.list(prefix, after, limit, ownProgram);
    }

    @Override
    public Promise<Void> end(String name) {
        return desk.end(name, ownProgram);
    }

    /** See {@link FrontDesk#claimSession}. */
    public Promise<Integer> claimSession(String name) {
        return desk.claimSession(name);
    }

    /** For administration. It can be called, but not passed. */
    public FrontDesk frontDesk() {
        return desk;
    }

    private <T extends Remote> T create(String name, Class<T> type, Blueprint blueprint, boolean mayExist) {
        Blueprint.Placement placement = blueprint.placement();
        try {
            Order order = new Order(
                    name,
                    Objects.requireNonNullElse(blueprint.program(), ownProgram),
                    blueprint.className(),
                    type == Remote.class ? Optional.empty() : Optional.of(SavedNames.ofInterface(type)),
                    Packed.of(Values.construction(Order.CONSTRUCTOR, blueprint.arguments(), scope), scope),
                    Optional.ofNullable(placement instanceof Blueprint.Placement.InRegion in ? in.region() : null),
                    Optional.ofNullable(placement instanceof Blueprint.Placement.Beside beside ? beside.vat() : null),
                    Optional.ofNullable(placement instanceof Blueprint.Placement.OnKernel on ? on.kernel() : null));
            T root = Promise.of(desk.create(order, mayExist, ownProgram)).as(type);
            afterCreation.accept(name);
            return root;
        } finally {
            java.lang.ref.Reference.reachabilityFence(blueprint);
        }
    }
}
