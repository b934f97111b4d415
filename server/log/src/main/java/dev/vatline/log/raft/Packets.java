package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Ask;
import dev.vatline.log.raft.Message.ForwardedAppend;
import dev.vatline.log.raft.Message.Loan;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.Readiness;
import dev.vatline.log.raft.Message.Release;
import dev.vatline.log.raft.Message.Round;
import dev.vatline.log.raft.Message.RoutedRelease;
import dev.vatline.log.raft.Message.RoutedRelease.Stop;
import dev.vatline.log.raft.Message.SharedAppend;
import dev.vatline.log.raft.Message.SnapshotPart;
import dev.vatline.log.raft.Message.SnapshotProgress;
import dev.vatline.log.raft.Message.TakeOver;
import dev.vatline.log.raft.Message.VoteRequest;
import dev.vatline.log.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** The binary form of a {@link Message}. Its first byte has the format's version above the kind of message. */
public final class Packets {
    private static final int VERSION = 2;
    private static final int VOTE_REQUEST = 3;

    private static final Fitness[] FITNESSES = Fitness.values();

    private Packets() {}

    public static byte[] encode(Message message) {
        Encoder out = switch (message) {
            case Append append -> encode(append, start(0));
            case SharedAppend(int other, int otherEpoch, Append append) ->
                encode(append, start(13).number(other).number(otherEpoch));
            case ForwardedAppend(int leader, Append append) ->
                encode(append, start(14).number(leader));
            case Appended(int term, int epoch, long matched, long synced, Readiness readiness) ->
                encode(
                        readiness,
                        start(1).number(term).number(epoch).number(matched).number(synced));
            case Mismatch(int term, int epoch, long index, long suggested) ->
                start(2).number(term).number(epoch).number(index).number(suggested);
            case VoteRequest(int term, Round round, LogPosition last) ->
                last.encode(start(VOTE_REQUEST).number(term).choice(round));
            case VoteResponse(int term, boolean isPoll, boolean isGranted) ->
                start(4).number(term).flag(isPoll).flag(isGranted);
            case TakeOver(int term, LogPosition last) -> last.encode(start(5).number(term));
            case Ask(long nonce) -> start(6).number(nonce);
            case Answer answer -> encode(answer);
            case Loan(LogPosition previous, LogPosition end, List<LogEntry> entries) ->
                encode(entries, end.encode(previous.encode(start(11))));
            case SnapshotPart(int term, int epoch, long number, boolean endsBatch, byte[] bytes) ->
                start(8).number(term)
                        .number(epoch)
                        .number(number)
                        .flag(endsBatch)
                        .bytes(bytes);
            case SnapshotProgress(int term, int epoch, long taken) ->
                start(9).number(term).number(epoch).number(taken);
            case Release release -> encode(release, start(10));
            case RoutedRelease(int leader, List<Stop> onward, Release release) ->
                encode(
                        release,
                        start(12)
                                .number(leader)
                                .list(
                                        onward,
                                        (stop, to) -> to.number(stop.member()).number(stop.token())));
        };
        return out.finish();
    }

    /** Whether a packet's sender seeks votes, as it does when it has stopped hearing its leader. */
    public static boolean isVoteRequest(byte[] packet) {
        return packet.length > 0 && packet[0] == (VERSION << 4 | VOTE_REQUEST);
    }

    /**
     * Reads a whole packet.
     *
     * @throws MalformedException if it is anything but one message
     */
    public static Message decode(byte[] packet) {
        return Decoder.whole(packet, Packets::decode);
    }

    private static Message decode(Decoder in) {
        int first = in.tag();
        if (first >> 4 != VERSION) {
            throw new MalformedException("a replica's packet is in format " + (first >> 4) + ", not " + VERSION);
        }
        return switch (first & 0xF) {
            case 0 -> decodeAppend(in);
            case 1 -> new Appended(in.count(), in.count(), index(in), index(in), decodeReadiness(in));
            case 2 -> new Mismatch(in.count(), in.count(), index(in), index(in));
            case VOTE_REQUEST -> new VoteRequest(in.count(), in.choice(Round.values()), LogPosition.decode(in));
            case 4 -> new VoteResponse(in.count(), in.flag(), in.flag());
            case 5 -> new TakeOver(in.count(), LogPosition.decode(in));
            case 6 -> new Ask(in.number());
            case 7 -> decodeAnswer(in);
            case 8 -> new SnapshotPart(in.count(), in.count(), index(in), in.flag(), in.bytes());
            case 9 -> new SnapshotProgress(in.count(), in.count(), index(in));
            case 10 -> decodeRelease(in);
            case 11 -> decodeLoan(in);
            case 12 ->
                new RoutedRelease(
                        in.count(), in.list(from -> new Stop(from.count(), from.number())), decodeRelease(in));
            case 13 -> new SharedAppend(in.count(), in.count(), decodeAppend(in));
            case 14 -> new ForwardedAppend(in.count(), decodeAppend(in));
            default -> throw Decoder.unknown("replica's packet", first);
        };
    }

    private static Encoder encode(Readiness readiness, Encoder out) {
        out.flag(readiness.canLead())
                .choice(readiness.fitness())
                .number(readiness.mapVersion())
                .number(readiness.token())
                .number(readiness.syncMillis())
                .number(readiness.answers());
        return readiness.opening() == Readiness.NO_OPENING ? out : out.number(readiness.opening());
    }

    private static Readiness decodeReadiness(Decoder in) {
        return new Readiness(
                in.flag(),
                in.choice(FITNESSES),
                in.number(),
                in.number(),
                in.amount(),
                in.amount(),
                in.remaining() == 0 ? Readiness.NO_OPENING : in.number());
    }

    private static Encoder encode(Append append, Encoder out) {
        out.number(append.term()).number(append.epoch());
        append.previous().encode(out).number(append.commitIndex()).number(append.neededAfter());
        return encode(append.entries(), out);
    }

    private static Encoder encode(List<LogEntry> entries, Encoder out) {
        entries.forEach(entry -> entry.encode(out));
        return out;
    }

    private static Append decodeAppend(Decoder in) {
        Append append =
                new Append(in.count(), in.count(), LogPosition.decode(in), index(in), index(in), new ArrayList<>());
        decodeEntries(in, append.previous(), append.term(), append.entries());
        return append;
    }

    private static Encoder encode(Release release, Encoder out) {
        return release.batch()
                .encode(out)
                .number(release.token())
                .list(release.packets(), (packet, to) -> to.bytes(packet));
    }

    private static Release decodeRelease(Decoder in) {
        return new Release(LogPosition.decode(in), in.number(), in.list(Decoder::bytes));
    }

    private static Loan decodeLoan(Decoder in) {
        Loan loan = new Loan(LogPosition.decode(in), LogPosition.decode(in), new ArrayList<>());
        decodeEntries(in, loan.previous(), loan.end().term(), loan.entries());
        return loan;
    }

    private static void decodeEntries(Decoder in, LogPosition previous, int lastTerm, List<LogEntry> entries) {
        for (LogPosition last = previous; in.remaining() > 0; ) {
            LogEntry entry = LogEntry.decode(last.index() + 1, in);
            if (entry.term() < last.term() || entry.term() > lastTerm) {
                throw new MalformedException("the term of entry " + entry.index() + " is out of order");
            }
            entries.add(entry);
            last = entry.position();
        }
    }

    private static Encoder encode(Answer answer) {
        Encoder out = answer.last().encode(start(7).number(answer.nonce()).number(answer.term()));
        answer.committed()
                .encode(out)
                .flag(answer.isAtGate())
                .flag(answer.isLeader())
                .flag(answer.isImpaired())
                .flag(answer.isDamaged());
        return answer.members()
                .encode(out)
                .list(answer.settledVoters(), (member, to) -> to.number(member))
                .number(answer.mapVersion());
    }

    private static Answer decodeAnswer(Decoder in) {
        return new Answer(
                in.number(),
                in.count(),
                LogPosition.decode(in),
                LogPosition.decode(in),
                in.flag(),
                in.flag(),
                in.flag(),
                in.flag(),
                Members.decode(in),
                in.list(Decoder::count),
                in.number());
    }

    private static Encoder start(int kind) {
        return new Encoder(48).tag(VERSION << 4 | kind);
    }

    private static long index(Decoder in) {
        return LogPosition.decodeIndex(in);
    }
}
