package dev.vatline.node.telemetry;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Writes spans as an OTLP {@code ExportTraceServiceRequest}. The numbers are the fields of that Protocol Buffers schema. */
final class Otlp {
    private static final int SERVER = 2;
    private static final int INTERNAL = 1;
    private static final int STATUS_ERROR = 2;

    private Otlp() {}

    static byte[] encode(Map<String, String> resource, List<TraceSpan> spans) {
        Message attributes = new Message();
        resource.forEach((key, value) -> attributes.add(1, attribute(key, value)));
        Message scopeSpans = new Message().add(1, new Message().text(1, "vatline"));
        spans.forEach(span -> scopeSpans.add(2, encode(span)));
        return new Message()
                .add(1, new Message().add(1, attributes).add(2, scopeSpans))
                .out
                .toByteArray();
    }

    private static Message encode(TraceSpan span) {
        Message message = new Message()
                .bytes(1, bigEndian(span.trace().high(), span.trace().low()))
                .bytes(2, bigEndian(span.id()))
                .bytes(4, span.parent() == 0 ? new byte[0] : bigEndian(span.parent()))
                .text(5, span.method())
                .number(6, span.kind() == TraceSpan.Kind.CONTINUATION ? INTERNAL : SERVER)
                .fixed(7, span.startMicros() * 1_000)
                .fixed(8, (span.startMicros() + span.committedMicros()) * 1_000)
                .add(
                        9,
                        attribute(
                                span.kind() == TraceSpan.Kind.REQUEST ? "vatline.session" : "vatline.vat", span.vat()))
                .add(9, attribute("vatline.kind", span.kind().name().toLowerCase(Locale.ROOT)))
                .add(9, attribute("vatline.kernel", span.kernel()))
                .add(9, attribute("vatline.ran_us", span.ranMicros()));
        if (!span.failure().isEmpty()) {
            message.add(9, attribute("error.type", span.failure())).add(15, new Message().number(3, STATUS_ERROR));
        }
        return message;
    }

    private static Message attribute(String key, String value) {
        return new Message().text(1, key).add(2, new Message().text(1, value));
    }

    private static Message attribute(String key, long value) {
        return new Message().text(1, key).add(2, new Message().number(3, value));
    }

    private static byte[] bigEndian(long... words) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * words.length);
        bytes.asLongBuffer().put(words);
        return bytes.array();
    }

    private static final class Message {
        final ByteArrayOutputStream out = new ByteArrayOutputStream();

        Message number(int field, long value) {
            return varint(field * 8L).varint(value);
        }

        Message fixed(int field, long value) {
            varint(field * 8L + 1).out.writeBytes(bigEndian(Long.reverseBytes(value)));
            return this;
        }

        Message bytes(int field, byte[] value) {
            varint(field * 8L + 2).varint(value.length).out.writeBytes(value);
            return this;
        }

        Message text(int field, String value) {
            return bytes(field, value.getBytes(UTF_8));
        }

        Message add(int field, Message value) {
            return bytes(field, value.out.toByteArray());
        }

        private Message varint(long value) {
            long rest = value;
            for (; rest >>> 7 != 0; rest >>>= 7) {
                out.write((int) rest | 0x80);
            }
            out.write((int) rest);
            return this;
        }
    }
}
