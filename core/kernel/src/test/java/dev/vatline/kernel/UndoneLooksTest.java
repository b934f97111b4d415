package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ann keeps the result of a payment that fails. One turn looks at it and ends in some way, and a later one lets it go. */
class UndoneLooksTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);

    @ParameterizedTest
    @CsvSource({"saves, 0", "savesMuch, 0", "rethrows, 0", "throws, 1", "breaksARule, 1", "parks, 1"})
    void onlyALookThatHasSomeEffectKeepsTheFailureOffTheList(String ending, int listed) {
        script.on("pay", play -> play.returns(new Outcome.Failure(Outcome.Certainty.THREW, "Declined", "", "")));
        script.on(
                "keep",
                play -> play.act(new Act.Save(play.self(), value("", play.call(play.argument(0), value("pay"))))));
        script.on("drop", play -> play.act(new Act.Save(play.self(), value(""))));
        script.on("look", play -> {
            Outcome seen = play.delivery.outcome(play.delivery.state().references()[0]);
            switch (ending) {
                case "savesMuch" -> play.act(new Act.Put(play.self(), new byte[1], value("x".repeat(1 << 20))));
                case "rethrows" -> play.returns(Objects.requireNonNull(seen));
                case "throws" -> play.returns(new Outcome.Failure(Outcome.Certainty.THREW, "Other", "", ""));
                case "breaksARule" -> play.tell(Names.of(0, 999_999, Names.Kind.OBJECT), "never");
                case "parks" -> play.parks();
                default -> play.act(new Act.Put(play.self(), new byte[1], value("")));
            }
        });
        client.ask(ann, "keep", bob);
        script.settle();
        client.call(ann, value("look"));
        script.settle();
        script.rig.machines.get(1).use(kernel -> kernel.parkedTurns().forEach(turn -> kernel.fail(turn.id(), "no")));
        client.ask(ann, "drop");
        script.settle();

        assertThat(IntStream.range(0, 3)
                        .mapToObj(kernel -> script.kernel(kernel).failures())
                        .flatMap(failures -> failures.stream().map(Unobserved::failure))
                        .filter(failure -> failure.type().equals("Declined")))
                .hasSize(listed);
        script.finish();
    }
}
