package dev.vatline.gateway.web;

/** Who may use a route. A token comes as {@code Authorization: Bearer TOKEN}; no cookie is ever read. */
public enum Access {
    ANYONE,
    /** Anyone, unless a new caller would find no room. */
    BALANCER,
    /** Any token, even while the node refuses its clients. */
    MONITOR,
    ANY_TOKEN,
    OBSERVER;

    /** Whether it needs no token. */
    boolean isOpen() {
        return this == ANYONE || this == BALANCER;
    }
}
