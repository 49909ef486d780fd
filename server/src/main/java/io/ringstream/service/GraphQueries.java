package io.ringstream.service;

/** All questions about one graph: the whole one, or a view's. */
public interface GraphQueries {
  ClusterApi.Questions questions();

  ClusterApi.LinkQueries linkQueries();
}
