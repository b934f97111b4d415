package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;

/** The binary form of the acts that a client can make. */
final class ClientActs {
    private ClientActs() {}

    static void write(Act act, Encoder out) {
        switch (act) {
            case Act.Send send ->
                send.message().write(out.tag(0).name(send.target()).name(send.result()));
            case Act.MakeObject(long object) -> out.tag(1).name(object);
            case Act.MakePromise(long promise, long resolver) ->
                out.tag(2).name(promise).name(resolver);
            case Act.Resolve(long resolver, Outcome outcome) ->
                outcome.write(out.tag(3).name(resolver));
            case Act.Keep(long name) -> out.tag(4).name(name);
            case Act.Release(long name, int times, boolean isUnseen) ->
                out.tag(5).name(name).number(times).flag(isUnseen);
            case Act.Answer(long call, Outcome outcome) ->
                outcome.write(out.tag(6).name(call));
            case Act.Publish(String label, long object) ->
                out.tag(7).text(label).name(object);
            case Act.AwaitRoom(long reference, long promise) ->
                out.tag(8).name(reference).name(promise);

            case Act.OfVat _ -> throw new IllegalArgumentException("a client cannot " + act);
        }
    }

    static Act read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> {
                long target = in.name();
                long result = in.name();
                yield new Act.Send(target, Value.read(in), result);
            }
            case 1 -> new Act.MakeObject(in.name());
            case 2 -> new Act.MakePromise(in.name(), in.name());
            case 3 -> new Act.Resolve(in.name(), Outcome.read(in));
            case 4 -> new Act.Keep(in.name());
            case 5 -> new Act.Release(in.name(), in.count(), in.flag());
            case 6 -> new Act.Answer(in.name(), Outcome.read(in));
            case 7 -> new Act.Publish(in.text(), in.name());
            case 8 -> new Act.AwaitRoom(in.name(), in.name());
            default -> throw Decoder.unknown("act", tag);
        };
    }
}
