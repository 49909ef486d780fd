package io.ringstream.predicate;

/** Any node of a formula's tree: a {@link Formula}, a {@link StringExpr} or a {@link IntExpr}. */
public interface FormulaNode {}
