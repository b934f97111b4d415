package dev.vatline.gateway.web;

/** Who may use a route. A token comes as {@code Authorization: Bearer TOKEN}; no cookie is ever read. */
public enum Access {
    ANYONE,
    ANY_TOKEN,
    OBSERVER
}
