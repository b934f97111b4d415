package dev.vatline.node.telemetry;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceResponse;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.InstrumentationScope;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.resource.v1.Resource;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Spans and a collector's answers, in the OpenTelemetry protocol. */
final class Otlp {
    private Otlp() {}

    static byte[] encode(Map<String, String> attributes, List<TraceSpan> spans) {
        Resource.Builder resource = Resource.newBuilder();
        attributes.forEach((key, value) -> resource.addAttributes(attribute(key, value)));
        ScopeSpans.Builder scope = ScopeSpans.newBuilder()
                .setScope(InstrumentationScope.newBuilder().setName("vatline"));
        spans.forEach(span -> scope.addSpans(encode(span)));
        return ExportTraceServiceRequest.newBuilder()
                .addResourceSpans(
                        ResourceSpans.newBuilder().setResource(resource).addScopeSpans(scope))
                .build()
                .toByteArray();
    }

    /** How many spans a successful answer says were not kept. One that is not OTLP, such as a proxy's, says none. */
    static long rejectedSpans(byte[] answer) {
        try {
            return ExportTraceServiceResponse.parseFrom(answer)
                    .getPartialSuccess()
                    .getRejectedSpans();
        } catch (InvalidProtocolBufferException _) {
            return 0;
        }
    }

    private static Span.Builder encode(TraceSpan span) {
        Span.Builder message = Span.newBuilder()
                .setTraceId(bigEndian(span.trace().high(), span.trace().low()))
                .setSpanId(bigEndian(span.id()))
                .setParentSpanId(span.parent() == 0 ? ByteString.EMPTY : bigEndian(span.parent()))
                .setName(span.method())
                .setKind(
                        span.kind() == TraceSpan.Kind.CONTINUATION
                                ? Span.SpanKind.SPAN_KIND_INTERNAL
                                : Span.SpanKind.SPAN_KIND_SERVER)
                .setStartTimeUnixNano(span.startMicros() * 1_000)
                .setEndTimeUnixNano(span.endMicros() * 1_000)
                .addAttributes(attribute(
                        span.kind() == TraceSpan.Kind.REQUEST ? "vatline.session" : "vatline.vat", span.vat()))
                .addAttributes(attribute("vatline.kind", span.kind().name().toLowerCase(Locale.ROOT)))
                .addAttributes(attribute("vatline.kernel", span.kernel()))
                .addAttributes(attribute("vatline.ran_us", span.ranMicros()));
        if (!span.failure().isEmpty()) {
            message.addAttributes(attribute("error.type", span.failure()))
                    .setStatus(Status.newBuilder().setCode(Status.StatusCode.STATUS_CODE_ERROR));
        }
        return message;
    }

    private static KeyValue.Builder attribute(String key, String value) {
        return KeyValue.newBuilder().setKey(key).setValue(AnyValue.newBuilder().setStringValue(value));
    }

    private static KeyValue.Builder attribute(String key, long value) {
        return KeyValue.newBuilder().setKey(key).setValue(AnyValue.newBuilder().setIntValue(value));
    }

    private static ByteString bigEndian(long... words) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * words.length);
        bytes.asLongBuffer().put(words);
        return ByteString.copyFrom(bytes);
    }
}
