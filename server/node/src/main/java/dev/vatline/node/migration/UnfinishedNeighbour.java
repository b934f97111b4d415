package dev.vatline.node.migration;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.values.Values;
import dev.vatline.wire.Value;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The first release made a vat beside another by asking that one's shard to build it. Nothing stands for that request now. */
final class UnfinishedNeighbour implements Obstacle {
    private static final Set<String> METHODS = Set.of("buildBeside", "neighbourBuilt");

    @Override
    public Optional<String> inKernel(StoredGroup kernel) {
        Stream<Frame> mail = kernel.all(Space.INBOXES)
                .flatMap(row -> Mail.read(kernel.open(row)) instanceof Mail.Delivery(Call call)
                        ? Stream.of(call)
                        : Stream.empty());
        boolean isCalled = Stream.concat(StoredFrames.all(kernel), mail)
                .anyMatch(frame -> frame instanceof Call call
                        && isRequest(call.target(), call.steps().first().value()));
        boolean isWaiting = kernel.all(Key.toBytes(Space.CONTINUATIONS, Names.systemVat(kernel.id()), new byte[0]))
                .map(kernel::open)
                .anyMatch(step -> isRequest(step.name(), Value.read(step)));
        return isCalled || isWaiting
                ? Optional.of("the first release had begun to make a vat beside another, in kernel " + kernel.id()
                        + ". Run every node on the earlier release for a minute, and stop them again")
                : Optional.empty();
    }

    private static boolean isRequest(long target, Value message) {
        return Names.isHost(target) && METHODS.contains(Values.methodOf(message));
    }
}
