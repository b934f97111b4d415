package dev.vatline.node.outbound;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ConnectionClosedException;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.MessageConstraintException;
import org.apache.hc.core5.http.io.SessionInputBuffer;
import org.apache.hc.core5.http.message.BasicClassicHttpResponse;
import org.apache.hc.core5.http.message.BasicLineParser;
import org.apache.hc.core5.http.message.StatusLine;
import org.apache.hc.core5.util.CharArrayBuffer;

/**
 * Reads a reply's status, and only the headers that say where its body and its connection end, and when to try again. The library's own parser keeps every header, and
 * takes an odd one for no reply, so a call that was answered would be posted again.
 */
public final class ReplyHead {
    public static final int MOST_BYTES = 384 << 10;

    private final SessionInputBuffer buffer;
    private final InputStream in;
    private int bytes;

    private ReplyHead(SessionInputBuffer buffer, InputStream in) {
        this.buffer = buffer;
        this.in = in;
    }

    static ClassicHttpResponse parse(SessionInputBuffer buffer, InputStream in) throws IOException, HttpException {
        var head = new ReplyHead(buffer, in);
        CharArrayBuffer line;
        do {
            line = head.nextLine();
        } while (line.isEmpty());
        StatusLine status = BasicLineParser.INSTANCE.parseStatusLine(line);
        var reply = new BasicClassicHttpResponse(status.getStatusCode());
        reply.setVersion(status.getProtocolVersion());
        Set<String> seen = new HashSet<>();
        for (line = head.nextLine(); !line.isEmpty(); line = head.nextLine()) {
            String[] header = line.toString().toLowerCase(Locale.ROOT).split(":", 2);
            String name = header[0].stripTrailing();
            String value = header.length == 2 ? framing(name, header[1].strip()) : "";
            if (!value.isEmpty() && seen.add(name + ":" + value)) {
                reply.addHeader(name, value);
            }
        }
        return reply;
    }

    /** What counts of a header's value, which is mostly nothing. */
    private static String framing(String name, String value) {
        return switch (name) {
            case "content-length", "connection", "proxy-connection", "keep-alive", "retry-after" -> value;
            case "transfer-encoding" -> value.endsWith("chunked") ? "chunked" : "";
            default -> "";
        };
    }

    private CharArrayBuffer nextLine() throws IOException {
        var line = new CharArrayBuffer(64);
        if (buffer.readLine(line, in) < 0) {
            throw new ConnectionClosedException();
        }
        bytes += line.length() + 1;
        if (bytes > MOST_BYTES) {
            throw new MessageConstraintException("the reply's head is too large");
        }
        return line;
    }
}
