package dev.vatline.bench.chain;

/**
 * What some of the stations, desks and generators have counted. The sum over all of them must balance.
 *
 * @param checksum each call's sender adds its {@link Plan#term}, and the station that runs it subtracts that again
 * @param calls sent by vats
 * @param open operations that have not finished, apart from holds
 * @param held promises that a continuation is waiting for
 */
record Ledger(long checksum, long calls, long open, long held, long wrong) {
    static final Ledger EMPTY = new Ledger(0, 0, 0, 0, 0);

    Ledger plus(Ledger other) {
        return new Ledger(
                checksum + other.checksum,
                calls + other.calls,
                open + other.open,
                held + other.held,
                wrong + other.wrong);
    }
}
