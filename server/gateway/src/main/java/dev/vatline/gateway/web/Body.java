package dev.vatline.gateway.web;

/** A request's body. It takes room in the {@link Inflow} until it is released, or the request is answered. Its loop owns it. */
public final class Body {
    private static final byte[] NONE = {};

    private final Inflow.Meter meter;
    private byte[] bytes;

    Body(byte[] bytes, Inflow.Meter meter) {
        this.bytes = bytes;
        this.meter = meter;
        meter.noteWhole();
    }

    /** None once it has been released. */
    public byte[] bytes() {
        return bytes;
    }

    public void release() {
        if (bytes.length > 0) {
            bytes = NONE;
            meter.finishMessage();
        }
    }

    /** Whether it takes room that another connection is waiting for. */
    public boolean isInTheWay() {
        return bytes.length > 0 && meter.isInTheWay();
    }
}
