package dev.vatline.node.balance;

/** A shift, and why it is made, in words for an operator. */
public record Decision(Shift shift, String reason) {}
