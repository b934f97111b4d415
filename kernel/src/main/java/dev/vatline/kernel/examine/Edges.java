package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import java.util.stream.Stream;

/** What each fact keeps alive. Whatever could still lead to a turn counts as alive, so that no live object is accused. */
public final class Edges {
    private Edges() {}

    public static Stream<Fact.Edge> of(Fact fact) {
        Stream<Fact.Edge> edges = switch (fact) {
            case Fact.Saved saved ->
                Stream.of(new Fact.Edge(
                        isRoot(saved.owner()) ? Names.NONE : saved.owner(),
                        saved.value().references()));
            case Fact.Home home -> Stream.of(new Fact.Edge(home.name(), home.references()));
            case Fact.Holding entry ->
                Stream.of(
                        new Fact.Edge(entry.name(), entry.value().references()),
                        entry.isKept() ? alive(entry.name()) : alive());
            case Fact.Continuing step ->
                Stream.of(
                        alive(step.object()),
                        alive(step.promises()),
                        alive(step.message().references()));
            case Fact.Resting frame -> Stream.of(alive(frame.target()), alive(frame.references()));
            case Fact.Paced paced -> Stream.of(alive(paced.object()));
            case Fact.Edge edge -> Stream.of(edge);
            default -> Stream.empty();
        };
        return edges.filter(edge -> edge.to().length > 0);
    }

    /** The directory's rows are a host's, and published objects and idempotency keys are a session's. */
    private static boolean isRoot(long owner) {
        return Names.isHost(owner) || Names.kind(owner) == Names.Kind.RECORD;
    }

    private static Fact.Edge alive(long... names) {
        return new Fact.Edge(Names.NONE, names);
    }
}
